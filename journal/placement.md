# Placement

The problem: keep up to 1,000 nodes and 200,000 ranges repaired and balanced from one node's thread, over messages that
may be lost, without spending the disk bandwidth that the store exists to save. Today's figures are in
[Sizing](../docs/sizing.md). Those below marked "model" are from the model cluster in `crates/placement/tests`.

## Decisions

**Orders are decided when a range's leader reports.** The alternative, a sweep on a timer that fills a queue for each
node, was not built: its orders would be a second old, and a sweep of 200,000 ranges has to be sliced anyway. The cost is
that "least protected first" holds within one leader's ranges. Across leaders, repair only has right of way over drains
and balance.

**Only the roster is replicated.** A move's goal is in the range's own descriptor, so a new coordinator loses nothing but
a few seconds, and its memory of how long ranges have been cold.

**Balance lowers one sum of squares**, of bytes and load together, against shares that allow for hosts and zones. With
two separate rules, each could undo the other's moves. Against a plain mean, the nodes of a small zone are always over.

**Peers are a preference, not a structure.** Fixed neighbourhoods on a ring would bound them strictly, but data would
reach new nodes by several hops, against the limit of 1.2 times the necessary moves. This was reasoned, not tried. The
preference holds through doubling (33 peers on average, 49 at most) and not through losing a zone (168).

## Spreading a first load

Three nodes take everything at first, and stay the bottleneck until nearly all their ranges have left. Meanwhile those
ranges fill at the disks' full speed. Model, 120 nodes with 100 MiB/s disks, as a part of the ideal throughput:

| Policy | After 60 s | After 90 s |
|---|---|---|
| Move before splitting, one copy at a time | 0.10 | 0.16 |
| Split before moving, one copy at a time | 0.06 | 0.07 |
| Move once under 1/12 of the load, four copies at a time | 0.20 | 0.40 |
| **Split fully and quickly, then four copies at a time** | **0.97** (0.91 after 40 s) | 0.97 |

The guess that ranges should move early, while they are small, was wrong: a range can't split while it moves, and it
arrives too busy for its new node too.

## What failed

| Seen | Cause | Change |
|---|---|---|
| Model: replacing a node moved 7.9 GB for about 5 | The new node's last report still counted finished copies as recovering, so it was passed over | Recovery is judged once for each start |
| Model: 0.5 cores when settled | First blamed on looking at every range, and slicing that changed nothing. A profile showed the route feed, sending the table to 1,000 nodes | The feed is rationed: 0.2 cores |
| 120 lightly loaded processes kept about 100 ranges moving | Noise in rates of ten writes a second | Longer averages, and a margin that grows with the rate's square root |
| Status said `unavailable` during hand-overs | The old leader's report came before the new one's | Two seconds of `degraded`, if a majority is up |
| Ranges stayed on saturated nodes | Only ranges with no lagging member moved, and the saturated node is the one that lags | Lag on a node that is up doesn't count |
| Put p99 of 1.7 s during repair, on 4 MiB/s disks | Four chunks of 2 MiB at once | Chunks follow the node's traffic: 0.6 s |
| 1,063 nearly empty ranges after a soak | Each new coordinator began the 30 s wait again | Empty ranges wait 3 s. The soak was not repeated |

## Goals missed, or not shown

- **Separate machines.** None could be had, so throughput at 3, 12, 40 and 120 machines, and destroying one, are not
  measured. On one machine, 12 and 39 capped nodes gave 91% and 90%; 120 capped nodes were not run, for lack of CPU.
- **Put p99 during repair** was 4 to 7 times what it had been, against a goal of 2. Copies rest for as long as they
  worked, but a capped disk answers at once until its cap is spent, so they still fill it. A budget in bytes for the whole
  node is the next thing to try.
- **Repair** was 5 times faster than one node's refill, against a goal of 10, with only 95 MB to copy and 39 nodes. The
  model, with 120 nodes and 10 GB, gives 12 times.
- **Writes within 3 s** of a silent failure: the slowest put took 3.4 s in that run, and 3.9 s in the one before.
- **Under one core at 1,000 nodes** is shown only for an idle cluster.
- On 10 MiB/s disks, some puts got 503 for 10 s while a new cluster spread a load with several times the clients that
  three nodes need. None did on 40 MiB/s disks. The cause was not found; such a backlog does pass the 1.5 s at which a disk
  counts as stalled.
