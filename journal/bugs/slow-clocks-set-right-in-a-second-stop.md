# Keys expired early after slow clocks were set right in a second stop

**Found by** reading [an earlier fix](unrebooted-node-brings-back-a-later-time.md), and shown in the simulator.

**How it showed.** Two machines of three reboot with clocks that are two hours slow, take a key with an hour to live, and stop again. All three then start with right clocks, and the key goes at once.

**Causes.** A calendar that has gone by such clocks must outrank the third node's, which measured the outage. It could lose that rank in two ways.

- Only a checkpoint saved it, and none was asked for until something could expire.
- A rebooted node that took another rebooted node's time no longer counted as having missed the outage.

**Fix.** The time itself says whether it has missed one, so pongs and checkpoints carry that. A node gains the rank before it logs an entry, and logs each such gain ahead of the entry.

**Rejected.** To have a rebooted node tell nothing until it has compared. One that had been down for a month could then be the first to compare, and would set all back by a month.

**Tests.** `a_node_that_never_rebooted_expires_nothing_early_after_slow_clocks_were_set_right_in_a_second_stop`, seen to fail without the mark and the record in the log, and `a_time_from_a_rebooted_peer_has_missed_the_outage_too`.

**Cost.** A comparison for each entry, and one small record after each reboot or leap.
