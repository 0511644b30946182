# A node of another cluster had a single node written off

**Found by** the check of the fixes to membership.

**How it showed.** A cluster of three was retired, and a cluster of one was founded on its first machine, with the same names. When another old machine
was switched on, the new node exited as an old copy.

**The cause.** A sole founder took [any cluster of its name that called it a member](founder-in-wrong-cluster.md) for the one that its folder had founded before.

**The fix.** `init` writes a random number into its mark, and that becomes the upper half of the cluster's id. Two clusters share it only if copies of one marked
folder founded them, and only then is the lone one written off. Any other caller is turned away.

**What was rejected.** Going by the mark's age: most marks are more than 2 s old at the first start. Making the whole id of the mark: clusters that were
founded from one machine image would have one id, and clients tell clusters apart by it.

**The cost.** Marks from before 0.4.0 are empty, so a copy with one that founds again behind a cut stays a cluster of its own, as it did then.

**Test.** `a_new_single_node_goes_on_when_a_retired_cluster_calls_it_by_its_name` in `crates/host/tests/cluster/founders.rs`.
