# A point got 410 just after a restart of all nodes

**Found by** the simulator's new check that each 410 has a documented cause, in seed 1326.

**How it showed.** All nodes were killed just after a scan of an idle range. Its point got 410 from a node that had just started.

**Cause.** The scan had made the range log an entry that changes no key, and the point had that entry's stamp. A read doesn't wait for
such entries. So the replica took all stamps since its last applied one for skipped, as after a rollback.

**Fix.** Until that replica has caught up, the answer is 503, and so the reader asks again. The first try began the skip after the
committed entries. It failed, since a read tells a replica of no commit beyond the last change of its span.

**Test.** `a_point_outlasts_a_restart_of_all_nodes_just_after_its_scan`, seen to fail.

The check also found that a point from just after an upgrade from format 4 ends if its range then merges with one whose first
stamp is later. That is open, and the check excuses such runs.

It also excuses points until 10 s after a file system is filled. It otherwise learns of a short index only from pongs, and a leader acts on its
own index before any pong tells of it. Seed 20850 got a 410 0.3 s after such a fault. That its index was short then was inferred, not seen.
