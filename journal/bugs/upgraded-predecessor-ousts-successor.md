# An upgrade gave a replaced folder its name back

**Found by** the check of the fixes to membership.

**How it showed.** A node had been replaced under 0.3.0. Its old machine started with 0.4.0 while the successor still ran 0.3.0, and the successor
exited. With two such machines, acknowledged puts were lost in some runs, even after the upgrade had been finished.

**The cause.** A process that named no [rank](replaced-folder-takes-name-back.md) counted for less than one that named the lowest, so the release decided. And at equal
ranks, two predecessors that had let each other in won as the younger processes.

**The fix.** No rank is the lowest rank. At equal ranks, the folder that has heard of the later active format keeps the name: a node hears of one only
over a link, and `finish-upgrade` needs every node up, so the other was out of the cluster by then.

**What was rejected.** Giving an old folder a rank once it has been healthy under 0.4.0. It needs new stored state, and a predecessor that was let
in while its successor restarted for the upgrade would gain one too.

**The cost.** None.

**What was left.** [Two predecessors that start together](predecessors-accept-each-other.md).

**Tests.** `an_upgrade_gives_a_folder_no_claim_to_a_name` and `a_folder_that_has_missed_the_end_of_an_upgrade_gives_way_to_one_of_its_rank_that_has_not` in
`crates/host/src/peers/hello.rs`. The test of ranks beside them had required the wrong order, and no longer compares those two.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
