# Placement stood still on the disks that it had to relieve

**Found by** the round's opening check of overload. In four first loads on slow disks, no order came for 17 to 49 s.

**Causes.** We logged each member of the system range once a second, saw stops of up to 18 s, and found two causes. We have not shown which made the first four.

1. A candidate and its voters stood again after 0.8 s. A vote takes a sync at each end, and each waits for the batch before it. So each election was cut short by the next. In the simulator, writes of 0.4 s left the range with no leader for the whole 60 s. That held for any range.
2. Placement began only once its leader's first entry was applied. On the way to an overloaded member, that entry waits behind those of all other ranges. It took 5 and 10 s in two runs.

**Fix.** An election's time doubles with each term since the last leader's, up to 6.4 s. With writes of 0.4, 0.7 and 1 s, placement is then back after 2.5, 4 to 6, and 8 s.
And a leader runs placement as soon as it has applied all that earlier terms may have changed.

**Cost.** After several failed elections, one whose candidate dies takes up to 6.4 s to be repeated.

**Open.** A leader that inherits an uncommitted write still waits for its commit. So does a write of the cluster's own records. A lane of its own for the system range would end both, and was not tried.

**Tests.** The two stories of `slow_disks.rs`.
