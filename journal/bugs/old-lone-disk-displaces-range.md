# An old copy of a single node displaced the cluster that grew from it

**Found by** the round's opening check of the operator's tools.

**How it showed.** A cluster of one grew to three. The founder's disk came back as a copy from when it was alone, behind a cut, and took
writes until its ranges had split. After the cut the other two dropped their replicas, and 100 of 100 keys were gone.

**The cause.** The copy knows no peer, so it sees just what a single node sees after a reboot, and serves. Its ranges' generations
were then compared with the real ones, as if there were one history.

**The fix.** The copy can't be kept from serving behind a cut, unless no single node ever serves after a reboot. So it is kept from ever
linking. A founder that knows no peer waits 2 s for callers in each new epoch, and then stores that epoch in its *lineage*, before the node
does anything. It stores that the lineage is shared before it hands out its charter, and every greeting carries it. A folder that
has never shared, and is greeted with its own cluster's id, must be an old copy. If its last epoch is in the caller's lineage it has done nothing
since, and catches up. Otherwise it is written off, [if the caller has a lineage](real-node-written-off.md).

**What was rejected.** One random number for the branch. It needed a new format, as 0.3.0 would drop it; a copy from before an ordinary
reboot would have had to be erased; and a power cut just as the first node joined would have shut that one out. With the flag for sharing, a
lineage that 0.3.0 has dropped errs only towards writing the copy off.

**The cost.** A single node serves 2 s later after a reboot, and at its first start in this release. The writes that the copy took behind
the cut stay in its folder, and are not in the cluster.

**What is left.** See [the rule as it is now](lone-copy-in-doubt.md).

**Tests.** `one_that_has_served_alone_is_written_off_when_its_cluster_calls` and `an_old_copy_of_a_sole_founder_catches_up_if_its_cluster_calls`
in `crates/host/tests/cluster/founders.rs`.
