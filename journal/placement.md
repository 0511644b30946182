# Placement

The problem: keep up to 1,000 nodes and 200,000 ranges repaired and balanced from one node's thread, over messages that
may be lost, without spending the disk bandwidth that the store exists to save. The results are among
[the first release's figures](first-release-figures.md). Those below marked "model" are from the model cluster in `crates/placement/tests`.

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
preference holds through doubling (33 peers on average, 63 at most) and not through losing a zone (174).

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

## A range that could not leave an overloaded node

On 120 machines, six clients of 16 got a tenth to a quarter of the others' rate for minutes. One cause is certain, though we have not
shown that it was theirs. A move's last step waited until every member that stays was within two heartbeats of the leader. A
follower on an overloaded node never is. So its ranges' moves hung, kept their slots, and could take no order to leave that
node. Now a member that stays need only be sound: the replica that comes in is caught up, so no copy is lost by the swap.

We also guessed that a leader could find nobody to hand over to. It can't be so: whatever has committed is with a majority.

## The slowest puts of a first load

Twelve nodes on one busy machine, with 8 MiB/s disks and 256 writers of 32 KB, which is a second's queue for the first three nodes.
The slowest puts had each been made void two or three times, by splits and hand-overs. Each time they waited 0.4 to 1.1 s for an
election on saturated disks, and then joined the back of a queue. A write now keeps its place in line. Puts over 3 s fell from
91 in one run to 22 and 28 in two, but the slowest stayed at 4.2 to 4.5 s: the elections remain. With 160 writers the slowest took
2 to 3 s both before and after.

## CPU at 1,000 nodes

A change of 1/16 in a range's load sent its whole route again, and any new figure took the range out of every sum and put it back.
Now loads travel with tallies, figures change the sums in place, cold ranges get no extra look, and ranges are found by hash.
The 1.6 cores that we first gave were wall time on a busy machine: the same code took 0.96 on a quieter one. The model now counts CPU time,
and gives 0.35.

## Leaders under bursts

Four nodes served values of 18 MB to four clients that paused between requests. Each burst made some node the busiest, and placement ordered
455 to 522 hand-overs a minute, up to 15 for one range. Longer averages in the meter would also delay the splits of a new load, and a longer rest for
a range would only send its neighbours instead. Now a hand-over is at once only if it evens out the numbers of leaders, which can't go round in a circle.
One for load alone waits until that has lasted 10 s. Two runs gave 96 and 106, at most 5 for one range, beside some 330 splits, merges and moves. A first load of 12
machines took 8.6 s with the wait and 8.5 s without, in four runs each.

## 24,000 ranges

120 nodes ran on 20 machines of four cores, with `range.max_size = "1MiB"` and 18 GB of values.

| Seen | Cause | Change |
|---|---|---|
| A new coordinator's first status had 5,323 ranges unavailable | It had yet to take in the reports | A status waits for that |
| The first status after a restart had that node down, and its ranges unavailable | The call's first ping brought the news of the restart, which ends open calls | A node that is up is asked again |
| A restarted node took 15 s to learn the routes | It got 1/120 of the ration, though nobody else needed any | Only those that need much share it: 5 s |

## What failed

| Seen | Cause | Change |
|---|---|---|
| Model: replacing a node moved 7.9 GB for about 5 | The new node's last report still counted finished copies as recovering, so it was passed over | Recovery is judged once for each start |
| Model: 0.5 cores when settled | First blamed on looking at every range, and slicing that changed nothing. A profile showed the route feed, sending the table to 1,000 nodes | The feed is rationed: 0.2 cores |
| 120 lightly loaded processes kept about 100 ranges moving | Noise in rates of ten writes a second | Longer averages, and a margin that grows with the rate's square root |
| Status said `unavailable` during hand-overs | The old leader's report came before the new one's | Two seconds of grace, if a majority is up. Later, [no fault at all if it was planned](status.md) |
| Ranges stayed on saturated nodes | Only ranges with no lagging member moved, and the saturated node is the one that lags | Lag on a node that is up doesn't count |
| Put p99 of 1.7 s during repair, on 4 MiB/s disks | Four chunks of 2 MiB at once | Chunks follow the node's traffic: 0.6 s. Later, [one budget for a node](pacing.md) |
| 1,063 nearly empty ranges after a soak | Each new coordinator began the 30 s wait again | Empty ranges wait 3 s. The soak was not repeated |

## Goals missed

- **Put p99 during repair**, and **spreading a first load** over 120 machines with slow disks: see [pacing.md](pacing.md).
- Peers never fall again after a zone is lost.
