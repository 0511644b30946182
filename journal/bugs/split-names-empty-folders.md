# A range that split during two starts on bare mount points never served again

**Found by** a new test for retirement, in two runs of three. Release 0.4.0 has the bug too.

**How it showed.** n2 and n3 ran on empty folders for a moment, and then got their real disks back. One range stayed unavailable until `recover`, though no disk was lost.

**The cause.** A split names each member's epoch, as the leader last heard it in a pong. The leader proposed one after the empty nodes' pongs, and before their replicas had said
that they were in doubt. The real disks committed it later. The new range was then born on other folders, so both had gaps.

**The fix.** A leader proposes a split only if a majority has said, since it last started, that it takes entries.

**Test.** The story `a_range_that_was_to_split_during_two_starts_on_bare_mount_points_serves_with_the_real_disks`.
