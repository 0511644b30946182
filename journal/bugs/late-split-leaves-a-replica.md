# A late split left a replica that blocked another range's copy

**Found by** seed 11694 of the simulator, as `not verified`.

**How it showed.** A node came back on an old disk. One of its ranges stayed at two copies for good, since its empty replica there never began to copy.

**Cause.** The node heard the latest routes first, and then applied a split from its log. That made a replica of a range which it had since left. Obsolete replicas were looked
for only when a route changed, and none did. The replica went on owning its keys, some of which now belonged to the range that waited.

**Fix.** The node also looks each second. That covers any other way in which a replica becomes obsolete under routes that stay the same.

**Wrong guess.** The two latest changes to `verify` and the journal, since 100,000 earlier seeds had passed. They had only changed the runs' timing.

**Cost.** One lookup of a route for each replica, each second.

**Test.** `a_late_split_leaves_no_replica_of_a_range_that_the_node_is_known_to_have_left`.
