# One wrong port at the first start blocked a new cluster

**Found by** the check of the fixes to membership.

**How it showed.** The first of three founders listened on the wrong port. All were stopped, the port was corrected, and the cluster then waited for `recover`.

**The cause.** That founder could call the others, so it founded. They couldn't fetch the genesis, and after their restart they came in as
[emptied folders](empty-majority.md), two of three.

**The fix.** The first founder waits until each of the other founders' processes has reached it, and logs which has not.

**What was rejected.** Letting a marked folder keep its place in the genesis across restarts: a copy from just after `init` would pass for the folder that has since voted.

**The cost.** Founding may take one more round of 50 ms. Two founders that stop in the moment after it still leave a cluster that needs `recover`, with no data at stake.

**Test.** `a_cluster_is_not_founded_while_its_first_founder_cannot_be_called` in `crates/host/tests/cluster/founders.rs`.
