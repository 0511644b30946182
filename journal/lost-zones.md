# When a repair should wait

**The problem.** Nine nodes in three zones were 73% full, and one zone was cut off. Each dead node was judged alone, and a repair could use all but 1/32 of a disk. So the other
disks went to 98%, and put p99 from 14 ms to about 1 s. When the zone returned, it dropped most of its intact data and copied it again. `repair.after` changed only with a restart.

## The options

| Option | Verdict |
|---|---|
| Only stop at 85% | The disks are safe, but a part of the data still moves twice, and those ranges end with two replicas in one zone |
| Hold a repair that would not fit | A zone that fits would still move a whole copy of all data twice, for an outage that mostly ends within hours |
| Hold once a quarter of all hosts are down, with or without zones | It would hold the second of two real failures in a small cluster, which is when a repair matters most |
| **Hold a zone of which most hosts are down, and stop every repair at 85%** | Chosen. One host is never a lost zone |

With that, the same outage took the fullest disk from 72% to 79%, with put p99 at 14 ms and none of 34,115 saves failed (1 run). No replica moved.
After `repair resume`, half of the ranges were rebuilt, and the repair stopped for lack of room. `df` then showed up to 91% of these 378 MB disks, since it counts the free blocks inside the value files.
To go by that figure would stop a repair on a node that is full of holes.

A held node is simply not dead. So it keeps its share, nothing is balanced or spread on its account, and it catches up as any node that was away.

## Details that had a history

- **A zone returns node by node.** Once under half of it was down, the rest had been silent for hours, and were rebuilt seconds before they came back. So their clock starts anew.
- **An approval is for one outage.** It is a key in the system range, since a repair outlasts placement's leader. Placement deletes it once the zone is not lost.
  To drain the zone's nodes would have needed no new key, but would empty them if they returned.
- **A strict 85% would keep a fuller cluster of three from ever replacing a machine.** So a disk may get as full as the range's other disks all are. That raises no maximum.
- **A drained node takes no repair.** It used to, as the last resort. But its operator has been told to stop it. Two of 1,500 seeds then stayed degraded, with a drain that was never
  called off. The status now advises `undrain` there, and the simulator's operator follows that.

## Hot ranges during a repair

A repair turned balance off for the whole cluster, for hours at full size. In placement's model, twelve nodes had one folder with half of all writes, and one of its members dead.
The figure is what the cluster takes, as a part of what evenly busy disks would.

| Rule | After 90 s |
|---|---|
| No repair is under way | 0.84 |
| Balance waits for the repair | 0.43 |
| A node 35% above its share is relieved meanwhile, and hot ranges are repaired first | 0.48 |
| And their repair gets four more slots | **0.67** |

The third row was a surprise. The hot ranges had the dead member, and so had to be repaired before they could move. They were first in their leader's line, but
other leaders' cold copies took each receiver's slot as it came free. The first test used Zipf traffic, and passed with the change taken out.

## On real disks

`bench/run.py zone-returns zone-is-rebuilt`: nine nodes with disks of 363 MB and 4 MiB/s, under overwrites. One run each.

A zone that held 634 MB was away for 60 s, in which clients saved 345 MB. It was healthy 26 s after its return, and had written 116 MB beyond the saves of that time: each changed key once.

| A zone's repair | Most by `df`, from 78 to 82% | Ranges rebuilt |
|---|---|---|
| Counts free blocks inside files as room | 98% | 57% |
| And a repairing disk past 85% gives them back | 98% | 57% |
| **Goes by `df`** | 92% | 40% |

Copies go into new files, and the log keeps its free blocks. With the last rule 81.5% is not free, and the rest is presumably the log's files, which go on growing. One node's repair still counts free blocks as room.

## Keeping `df` under 85%

One disk was at 88% before the repair had begun, with 69% not free, and disks went on growing after it had ended. So it was not the copies. One run each, at 120 operations a second:

| Past 85%, less two files | Most by `df` | Ranges rebuilt | Put p99 on a busy machine |
|---|---|---|---|
| As before | 96% | 43% | 42 ms |
| The log and a repair make do with the free blocks inside files | 95% | 55% | 73 ms |
| **And scattered values are not sorted under traffic** | 84.1% | 57% | 109 ms |

Sorting took a tenth of a disk within 10 s, since a value takes its space twice until its old file is empty. Neither rule holds once the live values alone are past that mark,
and the first doesn't on a disk that is short of operations, unless it is repairing. What they cost a disk at 75 to 85% that is worked flat out has not been measured.
