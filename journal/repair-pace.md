# Repair in an hour

**The problem.** A dead node's 15 TB took 6 to 8 hours. With three zones all copies go to its zone's other 39 nodes, so an hour needs 107 MB/s on each, to the very end.
That is 0.27 of the 400 MB/s that clients write to a node. A copy got an eighth, and a repair kept about 13 nodes busy.

## Who sends and who receives

In placement's model: 120 nodes in three zones, 24,000 ranges, and three deaths in turn. A node can send four times what it can receive.

| Rule | Worth so many of 39 nodes | Most peers afterwards | Moved again to get back to 32, of the lost bytes |
|---|---|---|---|
| Two copies for each sender; the receiver with the fewest | 14, 12, 15 | 47 to 64 | 22 to 54% |
| Two to eight, by the sender's part of what is left | 17, 7, 9 | 43 to 61 | 14 to 53% |
| Two for each sender; any receiver within an even part of the bytes, peers first | 14, 12, 16 | 39 to 43 | 3 to 7% |
| The same with up to four | 23, 21, 24 | 39 to 48 | 4 to 13% |
| **The same with up to eight** | **34, 29, 35** | 38 to 49 | 4 to 13% |

A dead node has only some 20 peers, and a few of them lead most of its ranges. The second row was a surprise: stand-ins went to whichever node was not copying just then, and piled up there.

## Peers

A wide repair makes new pairs of nodes that share a range, and nothing undid that. Now cold ranges leave each node's thinnest pairs. When warm ranges moved too, a cluster
under uneven traffic moved more than its test allows. With no zones, a repair over all 119 nodes moved over a fifth of its data again, so one uses 40 at most.

## The receiver's disk

`bench/run.py loss-in-zones-30`: 30 processes on four cores of a busy machine, with disks of 4 MiB/s. Clients save 2.3 MB/s to each, and the disks are 70% busy. One run each.

| A repair gets | Lost | Time | Put p99 before, and during |
|---|---|---|---|
| An eighth of the saves, with no stand-ins | 126 MB | 42 s | 263, 155 ms: the machine's noise |
| 0.4 of the saves, or three times the usual on a node that leads nothing | 255 MB | 42 s | 110, 740 ms |
| 0.3, never tripled, and an eighth while the disk keeps stalling | 257 MB | 52 s | 112, 144 ms |
| **The same with a third** | 251 MB | 50 s | 237, 177 ms |

In the second row a receiver's disk stalled for a moment, so it handed over all its ranges. It then led nothing, tripled its copies, and starved its own log.
The share is a third, since the third row copied only just 0.27.

## On a quiet machine

Four busy cores leave three questions open: the pace on 30 nodes, whether a hot range moves meanwhile, and whether 60 nodes get back to 32 peers.
There, a surge beside the repair only showed that the processors were full. One machine of 32 idle cores can answer all three.

[Sizing](../docs/internals/scale.md#slow-disks-and-repair) has the figures. The two runs of 30 shared the machine.

- The pace was 0.21 to 0.25, where the busy machine had shown 0.32. That counts from when the repair is due. With `repair.after` at 10 s, it includes making the stand-ins, and a tail with
  few copies left. In 15 TB neither would count, but that was not measured.
- The hot folder moved during the repair, but only after 30 s. We did not find which of the waits took that long.
- Peers ended at 33. All ranges of that run are warm, and only cold ones are gathered.

We tried gathering ranges of up to 1.5 times the mean load too. Placement's model gets back to 32 peers either way, so that was not kept. A second try with processes was void:
we put 150 of them on one machine, which also lost up to 43% of its cores. So both goals stay missed. The share of a third bounds a repair at 0.8 hours.
