# After a stall, a node stays behind while saves take all of the disks

**Found** while [failed saves](saturated-cluster-fails-saves.md) were traced. Release 0.6.0 has it too.

**How it shows.** One of three reference disks stalls for 1 to 3 s under `documents`. Its node hands over, and leads nothing until the load falls. Saves keep their rate and their p99.
Its disk writes no faster than the others, so it makes up little of what it has missed, and its ranges may count as at risk.

**Cause.** Writes [wait for a follower](../lagging-followers.md) range by range, and pass in every second or fourth tick. A fixed crowd fills the disks all the same, in those ticks and through other ranges.
So the node stays backlogged, and no leader hands over to one that is.

**Tried, and undone,** both in the simulator, for a follower that is far behind a leader whose own disk is saturated:

| Over all of their ranges, the leader | Result |
|---|---|
| Holds writes in three ticks of four | It made up 1.4 of 1.9 s in 27 s. Each leader admits a whole window in the fourth tick |
| Commits four entries for each five that the follower takes, judged at each tick | It was level after 8 s, but saves fell to a fifth for 2 s |

Even when level, the node led nothing. So there is a second cause: on saturated disks every follower counts as backlogged, and a leader that doesn't won't hand over to one (`carry_out` in `node/replicas/steer.rs`).
One node led nothing there before any stall.

**Fix.** Once a follower has trailed a saturated leader for 1.5 s, each write takes a credit, and the follower earns seven for each ten entries that it takes (`node/env/credits.rs`). That ends when it is level.
Without credits it was still 1.6 to 2.2 s behind after 34 s.

The figures below also had a saturated leader hand over to a backlogged node that is level.

| In the simulator, after a stall of 3 s | It leads again after, s |
|---|---|
| Eight credits for ten, and none while the follower's node copies any range | 14 to 34, in 6 seeds. Ranges split while it lags, and each new one counts as a copy |
| Whether or not it copies others, in the ranges whose log it follows | 12 to 30, in 12 seeds |
| **Seven for ten** | 12 to 22, in the same 12 |

Three real nodes with disks of 20 MiB/s had a fixed crowd of 48, and one stood still for 3 s. Before, it led nothing 35 s later, in one run. Now it led again within 10 s, in two. All three runs stored 20 MB a second before and afterwards.

**Cost.** On those nodes, saves fell by 10 to 15% for 5 s, and the worst second's p99 was 1.7 to 2.0 s, against 1.2 s. In the simulator, the worst 2 s had a third to two thirds of the saves.

**Leading again.** Placement had since stopped ordering hand-overs to a backlogged node, so the hand-over was taken out for a time. Now both it and the leader make the exception.
The node must have been backlogged for 5 s without a break, which tells saturation from a stall, and lag in no range. The leader's disk must be saturated too. The story passes in 12 seeds of 12. That has not been timed on real nodes.

**Still open.** A refill or a catch-up by copies on saturated disks takes up to 124 s in the simulator, where its story allows 104. Giving such copies at least a third or a half of what clients write, not an eighth,
gave 122 and 118 s in two seeds: the node then trails in the ranges that it already follows. It seems that only fewer saves would help, and credits already cut those to 70%.

**Tests.** `a_node_whose_disk_has_stalled_catches_up_though_a_fixed_crowd_saturates_the_disks`, and its sibling `…leads_again…`.
