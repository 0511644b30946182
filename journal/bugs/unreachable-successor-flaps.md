# A successor that nobody could call, and its predecessor, threw each other out

**Found by** the second check of the core.

**How it showed.** An empty node took a hung node's name, with a wrong certificate or behind a firewall, and the old one woke. Neither
exited. Each ended the other's links several times a second, and the status went back and forth.

**The cause.** A namesake counted only if it answered a probe, even while its own connection was open.

**The fix.** A peer also ranks a caller against the process whose control lane is open, if that one has the later folder and its messages
are still coming 2 s after the call.

A node also checks its own certificate at its start, and exits if peers would take its calls but could not call it. An expired or foreign certificate
lets it do neither, so with that it still waits for a better one.

**What was rejected.** Going by the open connection alone. It outlives a machine that has lost power, so the real disk could have been written off
in favour of a successor that had just died. For the same reason, two copies of one folder are not ranked this way: a process that
restarts behind a slow link could lose to its own last messages.

**The cost.** The successor keeps the name though it can't work, and the status shows it as down until it is put right.

**Test.** `a_predecessor_ends_though_nobody_can_call_its_successor`, and `with_mutual_tls_only_the_clusters_own_certificates_get_in`.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
