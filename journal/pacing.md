# Pacing: queues and copies on a disk of unknown speed

A node doesn't know how fast its disk or its links are. A capped disk hides it, too: it answers at once until its cap is
spent, and then stalls. Every fixed amount of bytes turned out to be wrong for some disk. The results are among
[the first release's figures](first-release-figures.md). Unless a machine is named, those here are single runs of many nodes on one busy machine, with 4 MiB/s disks.

## What may wait for the disk

**How we knew.** A new cluster of 40 failed its load within 21 s, with 503s. The log took a fixed 8 MiB. That is 2 s of such a disk, a
batch older than 1.5 s counts as a stall, and a stalled leader resigns. So load alone caused elections.

| Option | Result |
|---|---|
| Admit nothing while the oldest batch is old | Not built: the first burst is in before any batch has an age |
| A longer time for a stall | Not built: a real stall must be got round within 3 s |
| A window that follows the batches' times, aiming at 400 ms | No 503. 40 nodes on 8 MiB/s disks reached 75% of their speed after 45 s |
| **The same at 200 ms** | After 36 s, since splits and moves wait in that queue too. On the reference disk it sits at the old 8 MiB, and costs nothing |

A disk whose every sync takes over 200 ms stays at the smallest window, 512 KiB.

**That was half of it.** The same load then failed with 504s. A leader had proposed up to 16 MiB ahead of each follower, with more in
sockets, and a proposal can't be refused any more. The age of the queue to a follower comes too late, as 10 MB lie beyond it. So a
node now has no more proposed than it answered in the last half second, and at least 1 MiB. A range that can't commit would take all
of that, so it gets no puts after a second, and a proposal stops counting after two.

**And a third place.** With the leader behind a 20 Mbit/s link, 90 of 96 forwarded puts of 2 MB ended as 504. The same rule for
each leader, with at least 6 MiB, made that no 504 and 86 of 429. On reference disks, 32 clients that ignore routes kept their speed in two
runs each way: 101 and 100 MB/s of documents, and 102 and 99 of large values against 100 and 101. One large put in 720 got 429.

## Copies

**How we knew.** Put p99 during repair was 4 to 7 times what it had been. Each copy rested for as long as it had worked, but on a capped
disk it works for no time at all until the disk is full.

| Option | Why not, or the result |
|---|---|
| A fixed share of clients' traffic | Leaves a nearly idle disk unused |
| Speed up until the log's latency rises | Reasoned only. It finds the limit by hitting it, and more than 1% of the time |
| Estimate speed from slow writes | Reasoned only. Credit under the cap makes short stalls overstate it up to twice |
| Time the disk for half a second, then fill it to half, with an eighth of the traffic as a floor | 40 nodes: p99 60 ms before, 203 ms during. The worst seconds were the first three, when every receiver ran its trial |
| **The same, with the next trial only after two minutes of being held back** | 120 machines: 1.3 to 2.5 times |

Half, and not all that is spare, because it then takes an estimate 40% too high to change the pace at 70% load. A node that has
never copied still runs a trial as a repair begins.

**Wrong guess: that one pace would do for all copies.** Twelve machines then took 69 s to spread a first load, as ranges grew faster
than they left. Copies go unpaced while placement is relieving an overloaded node, and nothing is being repaired: 24 s.

**Who receives.** With a budget for each node, a repair is as quick as it is wide. Placement had let up to 16 small copies go to the
emptiest node. Counting a loaded node as having one copy already gave 9.4 to 9.9 times one peer on 120 machines: idle nodes got
two. (That run had only two thirds of its load.) One copy for every node before any gets two, idle ones first, gave 13 and 16.

**Still missed.** p99 is over twice its level for half the clients. Nodes run at 55 to 85% of their disks when the mean is 70%, the lost node's
traffic lands on the receivers too, and a new replica takes the entries that it missed at full speed. None of the three was tried alone.

## Balance under saturation

Twelve nodes gave 86% of what three do, and their disks were 65 to 100% busy. The margin for noise in a rate is 18% at that speed. A
smaller margin for all had kept lightly loaded clusters moving, so it is a third only for a node whose disk is behind: 92%, in a build that also had the window.

## Writes after a silent loss

The slowest put took 3.4 s, though a new leader stood after 2. The client had asked the silent leader who leads. It now asks another
member. In ten clients' runs on 120 machines the slowest put took 0.5 to 2.9 s. In an eleventh it took 3.4 s, which is not explained.

## Measuring it

- The clients' patience went from 10 s to a minute, and then to five. A new cluster has all of them on three nodes, and with 960 clients on
  4 MiB/s disks two puts were still being refused after a minute. That starvation was not fixed.
- The first 120-machine run was void: the clients finished loading 85 s apart, so the last was timed alone. They now agree on a minute.
- The first repair seemed to take over 110 s. Under load some move always keeps a range "at risk" for a moment, so the end now comes from the routes.
  That run's p99 rose 1.6 to 2.1 times, over that longer stretch.
- In two runs of four, one scan in 32,000 was broken off while the keys were read back at full speed. See [scans](scans-across-ranges.md#scans-that-were-broken-off).
- `loss-120` on one machine got through the loss with no error. Reading the keys back then used up `fs.aio-max-nr`, as each reading thread
  takes 32 of it, and nodes exited. The run gave no figures, and was not repeated with a higher limit.
- While 120 machines spread their first load, 38 leaders were replaced without a hand-over, though no peer was ever down. None was
  afterwards. Hand-overs whose votes waited for a saturated disk would fit, but that was not shown.
