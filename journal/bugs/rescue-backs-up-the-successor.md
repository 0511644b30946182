# The backup of a rescued folder saved the real cluster instead

**Found by** following a lead from a later check of the operator's tools.

**How it showed.** An old copy of a folder was started on another port, with its old `http.advertise`, which led to the real node by then. `backup` was given the copy's port, and succeeded.
It had the real cluster's 100 keys, and none of the three that only the copy had. By the manual, the operator would erase the copy next. With the copy's own address advertised, it had all of them.

**The cause.** The command followed routes. Both sides have one cluster id and one node name, so nothing told it that it had changed sides.

**The fix.** An archive is read through the first endpoint while that works. And the manual's rescue now has the folder advertise a loopback address, and the commands cut off with it.

**The cost.** An archive of a prefix that lies on other nodes takes one more hop. One of a whole cluster went through one node already.

**What is left.** A backup in parts follows routes by design, and so does an archive once its endpoint has failed. To tell the two sides apart, answers would have to name the node's folder.

**Tests.** `an_archive_is_read_through_the_node_that_was_named` in `crates/cli/tests/cluster/backup_faults.rs`. `so_are_the_parts_of_a_backup_of_one_node` is expected to fail.
