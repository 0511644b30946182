# The node's loop, and why there is still one

## The problem

One thread runs Raft, the log and the index for all of a node's ranges. In a cluster of three, every put passes
through every loop. With folders in memory on 32 cores, release 0.2.0's loops were 95 to 100% busy at 45,000 to 60,000
puts of 8 KiB a second, or at 21,000 autosaves. The goals were 2.5 times release 0.1.0 (about 90,000 puts), and 100,000 edits.
Both need a loop that spends about 10 µs on a put.

## The roofline

`crates/host/examples/loop_cost.rs` runs three real nodes on one thread, so that nothing is woken and no memory moves between cores.

| The loop's µs for a save | 8 KiB | Autosave, sent to any node |
|---|---|---|
| On one thread | 10 | 19 |
| In a real node, 32 quiet cores | 16 | 38 to 45 |
| In a real node, among 24 machines of four cores | | 77 |

So the code itself would just allow the goal for 8 KiB. The rest is cold memory: what another core wrote last, and on small
machines the loop's own code, between two short turns. The profile agrees. It is flat, and what stands out is whichever
function first touches an object. No stage has more than a quarter: applying 21%, admission 13%, finishing a batch 12%,
starting one 10%, forwarding 9%.

## Several loops

| Option | Verdict |
|---|---|
| A loop for each share of the ranges, with its own index and log | Measured, as more nodes on the same cores. See below |
| The same over one log | Not built. It can't beat the row above, which shares nothing. Splits, merges, scans, free space and checkpoints would all have to span loops |
| A pipeline: Raft on one thread, the store on another | Not built. Every entry would cross two more cores, and crossing is the cost. Either half is under 45% of the loop |
| The index's tree updated by a job, with a hash table on the loop | Not built. The tree is 6 to 8% of the loop |

Release 0.2.0, 8 KiB, folders in memory, 32 cores shared with the client. One run each, on a busy host.

| Loops | Writers | Puts a second | The first loop's load |
|---|---|---|---|
| 3 | 512 | 45,000 and 50,700 | 100% |
| 6 | 512 | 52,700 | 83% |
| 9 | 512 | 49,900 | 58% |
| 3 | 2,048 | 66,300 | 99% |
| 6 | 1,024 | 66,900 | 93% |

Twice the loops gave a tenth more at most. Each loop gets smaller batches, so that its puts cost nearly twice as much, and the
connections' threads and the client take the rest of the machine. An operator who has cores and disks to spare can have
this today, as several nodes with one `host`. We kept one loop, and made it do less.

## What each change gains

Each row adds to the one before. Cells are the loop's µs on one thread, in three runs on 32 quiet cores.

| Change | 8 KiB | Autosave |
|---|---|---|
| Before | 10.2, 10.3, 10.9 | 19.0, 19.4, 21.8 |
| Hash maps for what requests wait for | 8.9, 10.0, 10.8 | 18.3, 18.2, 22.0 |
| Incarnations kept in line; the latest term known without a lookup | 9.8, 10.0, 9.7 | 17.9, 18.4, 18.7 |
| An entry decoded once less | 9.7, 9.5, 10.4 | 17.8, 19.6, 18.6 |
| A save's record looked up once, not four times | 10.3, 9.8, 9.8 | 19.2, 19.9, 18.7 |
| Evicted values freed by a job | 9.6, 9.6, 10.3 | 18.9, 18.5, 21.9 |

No single row is outside the spread. The last two were aimed at memory that other cores hold, which this measure can't show. In
real nodes, taking turns:

| Build | 8 KiB, puts a second | Autosaves, MB/s |
|---|---|---|
| Before | 58,800, 59,700, 55,400 | 878, 814, 893 |
| With all five | 64,000, 64,700, 56,700 | 893, 874, 911 |
| And the loop wakes only the courier, which wakes the other threads | 62,300, 59,200, 66,400 | 958, 928, 875 |

Together that is 6 to 8%. Waking one thread a turn lowered the loop's load from 97% to 90%, and took 30 MiB more at the peak.

## Wrong guesses

- From a profile on a busy machine, we expected these changes to add up to a third. A cache miss that is taken out of one
  function mostly turns up in the next that touches the same object.
- A loop that is 100% busy need not be the limit. With few clients it takes many small turns, and fills the time with those. On
  reference disks, autosaves were held back by the 5 ms that a batch took, with the loop at 75%.
- Huge pages gave 5% more autosaves, for 70 MiB a node. They stay off.
