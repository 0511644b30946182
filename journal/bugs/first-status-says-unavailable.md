# Just after founding, `status` said that keys were unavailable

**Found by** a later check of the manual against the product. Release 0.3.0 has it too.

**How it showed.** A script founded a cluster, put and got a key, and ran `status`. For about 0.2 s that said `UNAVAILABLE`, exited with 1, and advised restarting two nodes.

**The cause.** The command gives a verdict 2 s to settle only if every node is up, and founders count as down until their first report.

**The fix.** It also waits while a node has never reported, and placement has known of it for under 2 s.

**The cost.** Just after placement has moved, `status` may take up to 2 s longer to name a dead node. `GET /v1/status` doesn't wait, as before.

**Test.** `a_founder_is_given_time_for_its_first_report_and_a_dead_node_is_not`.
