# Requests for a range with no leader kept a node from finding the next range

**Found by** the simulator, once it demanded a reboot to explain each range that `recover` offers twice.

**How it showed.** A node restarted while placement was down. Its preview of `recover` then named a range that was serving. Forcing that is refused, so nothing was lost, but the
command stopped there. Clients' requests for that range would have got 503 at this node for as long as others waited for the range before it.

**Cause.** Requests share one inquiry a tick for each range. A key with no route counted as part of the nearest route below it. That range had no leader, so its own requests took
every tick's inquiry, and the answers said nothing of the key.

**Fix.** A key with no route has its own inquiry.

**Cost.** Until a route is known, one small call a tick for each key that requests wait for.

**Test.** `requests_for_a_range_with_no_leader_keep_no_node_from_finding_the_next_range`.
