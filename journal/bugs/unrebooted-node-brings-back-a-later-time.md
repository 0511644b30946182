# A node that had not rebooted made expiry follow a leap

**Found by** a check of the fix for [one rebooted machine](one-reboot-delays-expiry.md), which had brought it in.

**How it showed.** Three machines rebooted with clocks that had stood still, took keys with 50 s to live, and had their clocks set right.
A fourth node then started, and all 20 keys were gone within 28 s of their puts.

**Cause.** Its calendar had measured the outage, and won. The others' had gained no rank, since the clocks were never behind them.

**Fix.** A calendar also gains that rank when it sees a leap, and when the clocks after a reboot are within 30 s of it. Clocks that
missed only a part of the outage, and are set right while all nodes are stopped again, still go unnoticed.

**Cost.** An outage of under 30 s may stay as a lag, though a node that starts later has measured it.

**Test.** `a_peer_that_has_measured_an_outage_undoes_no_doubt_of_a_leap_after_it`, seen to fail.

**A second fix.** That rank was earned only if the clocks had missed nearly all of the outage. The check of the fix had them count a part, and let the returning node's own clock tip the majority.
Now any rebooted node earns it once it has read most clocks. So a node that returns later no longer ends the lag, and `rule accept-clocks` must. `nor_does_it_if_its_own_clock_makes_most_leap` was seen to fail.
