# After a clean stop of all nodes, replicas compared every key

**Found by** the [full-size benchmark](../full-size.md). With 100 million keys a node, 270 of 628 ranges were at risk after the start, and took six minutes.

**Cause.** The first node to stop misses the empty entry of each leader that follows it. No log, and no record of changed keys, outlived a restart.

**Fix.** A node that stops beside a member that is down or stopping saves the end of that range's log with the replica's record: up to a quarter of the memtable's size for all ranges together. Its next start
turns that into a record of changed keys, and drops it from the disk. No entry from before a check is saved, since a purge may have erased its key. Release 0.4.0 ignores the field, and drops it too.

| Rejected | Why |
|---|---|
| Remember only how many of the last entries were empty | Any write during the stop would bring the comparison back |
| Save the end of the log with every checkpoint | It would add to every put's cost. So after a crash of all nodes, a replica that lacks entries which its leader's checkpoint covers still compares every key |

**Test.** `after_a_clean_stop_of_all_nodes_in_turn_none_compares_every_key`.
