# Moves that end, and placement that rests

## The problem

[Overloaded nodes kept their ranges](bugs/overloaded-nodes-keep-their-ranges.md), and placement had a part in that. A range can't split while it moves, and [nothing made a move end](bugs/moving-range-never-splits.md).
[A hitch emptied a node](bugs/brief-strain-empties-a-node.md), [leaders went to and fro](bugs/leaders-go-back-to-a-stalling-node.md), and at times [placement stood still](bugs/placement-stands-still-on-slow-disks.md).
The goals: no move keeps a range from splitting, every move ends, and in a minute of steady load placement copies under 2% of what nodes store.

## The rules, and what each gains alone

Each figure is from a test with that one rule switched off, and then on. Placement's model now has loops that can be full and disks that stall.

| Rule | Where | Without it | With it |
|---|---|---|---|
| A pressing split goes before any move | Nine nodes, a drain, and a range that gets hot | No split in 45 s | 10 and 11 s |
| A move's time shrinks with its range's load | Model: a drain, and a range that gets 3.3 nodes' load | No split in 5 s | A split within 5 s |
| Puts wait for a late learner | Simulator: its disk has 70% of the voters' speed | Still a learner after 20 s | It has moved |
| A learner has a deadline | Simulator: it gets no entry, or a member that stays never ends its copy | Still a learner after 40 s | Gone, or a voter |
| Strain must last 30 s | Model: 20 s of strain | The node loses a replica | It loses none |
| Moves for strain have a budget | Model: six nodes of 48 are strained for minutes | 6.6% of the first minute's writes are copied | Under 2% in each of ten |
| A backlog must last 10 s to move replicas | Model: each of 12 disks stalls every 12 s | 12 moves in two minutes | 3 |
| No hand-over to a disk that keeps stalling | Model: one disk stalls every 4 s | 389 hand-overs and 182 refusals in 80 s | 37 and 12 |
| An election's time doubles | Simulator: writes of 0.4 s | No leader in 60 s | 2.5 s |
| Placement needn't wait for its first entry | Simulator: the system range's entries are held up | No placement | Within 3 s |

The third and fourth rows were switched off together, in stories that each need only one. Together, the rules for strain and backlog took copying [on 48 machines](sudden-load.md) from 7 to 10% down to at most 0.4%.

## On one machine

24 nodes with disks of 2 MiB/s shared five cores with 16 clients, which loaded 18 MB each and then made 90 saves a second, for 130 s. Each line is one run, and none is left out. No answer was wrong.
Runs differ more than most rules do. In those marked *, tests or a compiler shared the cores for some of the time.

| Rules | Last client behind until, s | Failed | Placement stood still, s | In the last minute: copied, of what was stored | Orders to hand over, a second |
|---|---|---|---|---|---|
| **Debug builds, without the window for copies** | | | | | |
| 0.7.0's | 92 | 0 | 0 | 33% | 55 |
| Splits first, and late learners * | 91 | 0 | 5 | 30% | 58 |
| Those, lasting strain and the budget * | 93 | 0 | 3, 18 and 4 | 13% | 39 |
| The same, lasting backlog and elections * | 64 | 0 | 3 | 3.6% | 48 |
| Splits first, late learners, and no hand-over after a stall * | 128 and 116 | 276 and 14 | 8; 5 and 7 | 20 and 15% | 9 and 13 |
| Those, lasting strain and the budget * | 42 | 0 | 0 | 2.7% | 8 |
| All but placement's early start * | 110 | 168 | 13 | 4.4% | 23 |
| **A release build, with the window for copies and the checks of bases** | | | | | |
| All | 44 | 0 | 3, 3 and 5 | 3.0% | 3 |
| All but the rule for hand-overs | 43 | 0 | 3 and 4 | 3.7% | 40 |
| All but those for strain and backlog | 39 | 0 | 0 | 3.6% | 2 |

Every run with a failure had a standstill of 5 s or more, which is how we found its second cause. All three also had the rule for hand-overs, but the longest standstill came without it.
With processors to spare, as in the last three, no rule of these shortens the first load. **These small nodes miss the goal of 2%:** a range there is 4% of a node's bytes, and moves for bytes and merges still trickle on after two minutes.
Nodes still try to hand over by themselves for stalls, 20 to 45 ranges a second on these disks, where it was 50. On 48 machines, placement ordered about one hand-over a second.

## What failed, or was not built

| Option | What came of it |
|---|---|
| Throttle a learner as a voter is, from the start | A learner at 70% had not moved after 15 s. Writes pass in every other tick, and 16 callers fill the next tick's disk time too. It would also have touched every ordinary move |
| Hold puts for two seconds in three while a learner trails | An earlier trial split in 9 s that way. Not kept: such a put is late by itself |
| Put small imbalances of hot ranges under the budget too | Two of the model's tests failed, as the last steps after a real change trickled on for minutes. With credit for large moves, one passed by 0.1% and the other still failed |
| | The guess behind it was wrong. Those small moves were not noise in the load. Each stall had narrowed the margin to a third, and moves for bytes then undid the result |
| Wait 10 s after every stall, as in all the runs above | Three nodes that stalled in turn ended up with 15 of 21 ranges on one. In its stall no log batch was open, so it handed nothing over, and a put took 950 ms. Our guess is that the puts waited for reads. Now only a second stall starts the wait |
| Let a strained leader wait for rested disks too | The nodes that never stalled ended up with most ranges, strained or not. So a leader in great need doesn't wait |
| Measure the budget by all that disks write | With small saves, that was 28 times what they store |
| Always split a busy range before it moves | Not built. The last range of ascending keys is always busy, so a drain would never end. Hence one order to split for each move that is given up, and times that double |
| Split a range together with its learner, as CockroachDB does | Not built. It needs a new format, and gives one node up to 64 copies that it can't hold. But it would end the wait of 10 s, which [still harms](sudden-load.md#what-stands-in-the-way) |
| No moves for bytes during an overload; a floor under what a strained node keeps | Not needed for the goals, so left out |

## What is open

- A learner's first copy has no deadline, only its pace. It is given up if its node fails or fills, or its range must split.
- [A sudden load](sudden-load.md#what-stands-in-the-way) has what 48 machines showed.
