# The arrival of stand-ins

## The problem

[On twelve machines](twelve-machines.md#a-machine-is-lost-for-good), saves had a p99 of 2.2 s while a lost node's stand-ins joined. The goal is 100 ms, and three voters within 90 s.

## Finding it

| Guess | Trial | Outcome |
|---|---|---|
| A race among the changes of members keeps one range stuck | The simulator: nine nodes, 28 runs, with pauses of up to 250 ms | The arrival never stood out. The simulator has no limit on CPU |
| Copying keys is slow | Six real nodes, at 2,000 operations a second | p99 from 35 to 66 ms. One node took all 30 stand-ins in 3 s |
| Something in a stand-in costs more with the rate | Four nodes, saturated | A flat profile |
| **The stand-ins' node has little CPU to spare** | Four nodes, and that one has a single core | p99 from 45 to 680 ms, with waits for `range_change`, as on twelve machines |

Three things met on that node within a second: all its copies of keys, the writes of all its new ranges, and a round of halvings, since placement counted the stand-ins' bytes as an excess.
Its own ranges' saves waited behind those. It lost its leaderships only once it had been late for seconds, and each hand-over then held writes for as long as its queues were. So `range_change` was a symptom.

On twelve machines a node with a third more replicas also counts as burdened, and may be late for 20 s before it is [named slow](slow-nodes.md). That would explain a slowest save of 12 s, but is not shown.

## Options

| Option | Verdict |
|---|---|
| Pace the copy of keys by the loop's lateness | Not built. The ranges' writes stay, and those alone filled the core |
| Add them as learners from 30 s on, so that they vote at 50 as before | Not built. A range with a learner neither splits nor hands over, and each slow reboot would cost copies |
| They come over 15 s | Built in `36d412df`, and [taken out again](#the-pace-cost-a-promise) |
| **Each counts as half a leadership** | Kept. An order counts at once, so leaderships leave before the node is late |
| **No range is halved for balance on a node with stand-ins** | Kept, under load only |

## Runs

The load of `bench/trial.py lost-machine`, on six cores of a busy machine. One run each, and the changes were not timed one by one. The node's replicas went from two fifths of all ranges to all.

| | Worst second's p99, ms | Saves over 200 ms | Slowest | Three voters after, s |
|---|---|---|---|---|
| Before | 681 | 2,287 | 1,073 | 54 |
| With the first two changes | 308 | 355 | 550 | 64 |

All of those 355 came in the two seconds in which the node halved nine of its ranges, which led to the third change. No other second had a p99 over 130 ms.

The one run with all three changes had slower cores, and **missed the goal**. Its p99 was 86 ms before the loss, 356 with two voters, and 246 during the arrival, which no longer stood out. Ranges had three voters after 68 s.

## The pace cost a promise

The record of features, seed 9303, killed a second node 66 s after the first. Stand-ins were still arriving, and 12 of 435 ranges stopped until a node returned. Ranges are meant to serve through that, so the pace is gone, and the other two changes stay.
Those two alone have not been timed. The runs above, and [the one on 120 machines](full-fleet.md), had the pace.
