# The backup of a rescued folder saved the real cluster instead

**Found by** following a lead from a later check of the operator's tools.

**How it showed.** An old copy of a folder was started on another port, with its old `http.advertise`, which led to the real node by then. `backup` was given the copy's port, and succeeded.
It had the real cluster's 100 keys, and none of the three that only the copy had. By the manual, the operator would erase the copy next. With the copy's own address advertised, it had all of them.

**The cause.** The command followed routes. Both sides have one cluster id and one node name, so nothing told it that it had changed sides.

**A fix that was undone.** Reading an archive through the first endpoint. A later check of it found that a backup behind a proxy that limits an answer's duration, as the manual advises,
then failed all ten attempts. That takes only plain use, where this bug takes a rescue and a stale setting. It had also left backups in parts as they were.

**The fix.** `oncekv rescue` gives the folder a new cluster id, and the client already follows no route into another cluster.

**Test.** `a_backup_of_a_rescued_folder_has_its_own_keys_though_it_advertises_the_real_node`, in `crates/cli/tests/cluster/rescue.rs`.
