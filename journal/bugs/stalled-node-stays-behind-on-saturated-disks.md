# After a stall, a node stays behind while saves take all of the disks (open)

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
One node led nothing there before any stall. A fix needs credits for each write, not for each tick, and a hand-over to a backlogged node that is level.

**Test.** `a_node_whose_disk_has_stalled_leads_again_though_a_fixed_crowd_saturates_the_disks`, which is expected to fail.
