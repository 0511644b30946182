# Leaderships went to and fro under a steady load

**Found by** the round's opening check of overload: 36 nodes on capped disks got 100 orders a second to hand over, and over half had no effect.

**Cause.** A node whose disk stalls for 120 ms hands over all that it leads. Placement then saw a node that led nothing, and ordered its ranges back at once. Their leaders refused while that disk was behind, which was 90% of their looks at such orders.
Whatever got through left again at the next stall.

**Fix.** Placement hands nothing to a node whose disk is behind. After two stalls within 10 s, it waits until there has been none for 10 s. Only a leader that is swamped, or far more strained, need not wait that long.

**Cost.** After repeated stalls, the other members lead for 10 s longer. Where all disks keep stalling, leaders are hardly balanced.

**Test.** `a_node_whose_disk_keeps_stalling_is_handed_no_range_until_that_ends`.
