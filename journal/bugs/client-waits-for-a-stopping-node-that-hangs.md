# The client waited for minutes for a stopping node that hung

**Found by** the round's check of the fixes to clients.

**How it showed.** A node gets SIGTERM, and stands still 1.5 s later. A `put` from a pipe was still waiting after 200 s, and a `get` failed after 38 s. With release 0.7.0 both fail within 3 s.

**Cause.** `is_gone_beside_others` (`client/src/routes.rs`) [waits for a node that refuses connections](client-leaves-a-node-that-is-finishing.md), with no bound, though a stop takes only 10 s. That leaves `until_stalled`, which allows 8 MiB of buffers to drain at 25 KB/s: over five minutes.

**Fix.** The wait ends 12 s after the first refusal.

**Test.** `a_node_that_refuses_probes_is_waited_for_only_as_long_as_a_stop_takes`.
