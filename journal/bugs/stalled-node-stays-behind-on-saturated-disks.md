# After a stall, a node stays behind while saves take all of the disks (open)

**Found** while [failed saves](saturated-cluster-fails-saves.md) were traced. Release 0.6.0 has it too.

**How it shows.** One of three reference disks stalls for 1 to 3 s under `documents`. Its node hands over, and leads nothing until the load falls. Saves keep their rate and their p99.
Its disk writes no faster than the others, so it makes up little of what it has missed, and its ranges may count as at risk.

**Cause.** Writes [wait for a follower](../lagging-followers.md) range by range, and pass in every second or fourth tick. A fixed crowd fills the disks all the same, in those ticks and through other ranges.
So the node stays backlogged, and no leader hands over to one that is.

**An idea.** A leader could admit only nine tenths of the bytes that such a follower acknowledges, over all of their ranges. That slows saves during every catch-up, so it needs the benchmarks of those.

**Test.** `a_node_whose_disk_has_stalled_leads_again_though_a_fixed_crowd_saturates_the_disks`, which is expected to fail.
