# Overloaded nodes keep their ranges for minutes (open at twice the target's rate)

**Found by** a load that began at its full rate on [a new cluster of 120 machines](../full-fleet.md).

**How it showed.** A dozen of 80 clients got a tenth of their rate for five minutes, and 13,232 saves failed at their time-out of 60 s. Nothing was lost, and no answer was wrong.
For over a minute five nodes each stored 75 to 180 MB/s, where the median one stored 7. They had only one to three replicas left, which neither split nor moved. Few of those saves can have been deltas.

A second run, on 48 machines at 230,000 a second, stuck in another way. After a minute the three founders still had two thirds of the bytes, in 99 ranges, and one of them was copying 80 of its replicas anew. They got a few orders to move in each ten seconds, and 25 of 32 clients were seconds behind.

**Causes.** In each, the way out of an overload got slower, or a save dearer, as the overload grew. Which of them held the five nodes of the 120 is not known.

- [A copy waited for each small chunk](copy-waits-for-each-chunk.md) from its busy source.
- [One lagging member ended deltas](lagging-member-ends-deltas.md), and whole saves kept it lagging.
- [A moving range could not split](moving-range-never-splits.md), and its move need never end.
- [Placement stood still](placement-stands-still-on-slow-disks.md), or [copied for every hitch](brief-strain-empties-a-node.md).

**Since those fixes,** no client of [48 machines](../sudden-load.md) was late after 10 s at the target's rate for each node. At twice that rate, four of 32 stayed behind, and that entry says why. 120 machines have not been run again.

**Tests.** Each cause has its own. `a_moving_range_that_gets_the_load_of_three_nodes_splits_at_once` shows a part of what is open, and is expected to fail.
