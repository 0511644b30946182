# Slow nodes

## The problem

Placement shared load equally, whatever a node could do. In release 0.2.0, one of eight disks fell to 5 MiB/s. After 55 s that node still
led 7 ranges, 32 ranges were at risk, and it had gone from 33 replicas to 56, as its ranges kept splitting.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Why not, or why |
|---|---|
| Each node measures its capacity, and shares follow that | A disk shows its limit only while it is saturated, and links and processors have no such figure |
| Name any node whose waits are long beside the median | At full load the busiest node always has a queue while the others have none. It would be named, and then the next |
| Leaders report each follower's delay | It misses a slow node that leads all its ranges, and needs a list in every report |
| **Each node times its own disk and pings. Long waits count only beside little output** | Three numbers a report. A late node's median peer is late, and nobody else's is |

A relieved node looks well, whether it is or not. Testing its disk with made-up writes would add a kind of I/O, so the copies that give its
replicas back are the test. They come one at a time, and each relapse doubles the wait.

## Wrong guesses

- *The `backlogged` flag means that the disk is behind.* It was set on every node with a busy loop, since some entry has always just
  arrived. That blocked all hand-overs, so the slow node kept its leaderships. It now needs the log's window to be full too.
- *Shed until the node stops struggling.* Its queue outlasts the orders, so it lost all 28 replicas. It now keeps what half its speed can carry.
- *Compare output with the others' recent peak.* When all disks slow down together, all are under their peak, and the simulator named one.
  A saturated disk now counts with what it writes at present.
- *Pings show a starved processor.* A node pings only while it runs, so it was named for its disk. The lateness of its ticks is now added.
- *Only a faulty node answers late.* So does one that a new load lands on. On 24 machines five healthy nodes were named at once. On 12, with
  10,000 writers of text, four runs of four named one or two. A node with a fifth more work than the median now gets 20 s, and none was
  named in 12 runs. Asking that it also do little would have missed a late node in an open loop. The price is that a late node with a hot key waits 20 s too.
  With 24,000 ranges, placement's own node was named for spreading a new load's routes, so it gets the same time.
- *A slow node's ranges are free to hand over.* Those that were moving were not, until their copies ended. That is the likely cause of
  a leadership that one kept for 50 s. They now hand over too.
- Giving back eight small replicas at once overran the disk again, and put p99 was 2 s meanwhile.

## Results

Eight nodes and the load generator shared three cores of a busy machine, so only the changes in latency mean anything. Each node had a capped
loop device. The load was an open loop of 40 KB values, 70% of it puts, over 400 MB. One run each; p99 is of puts, in windows of 5 s. The new
code was a debug build, and the first two rows are from before its last adjustments.

| Fault | Release 0.2.0 | Now |
|---|---|---|
| 1,400 a second; a disk falls from 100 to 5 MiB/s | p99 from 0.3 s to 4.9 s, then 0.5 to 0.7 s; 32 ranges at risk after 55 s | p99 from 106 ms to 1.8 s, then 115 ms; leads nothing after 5 s; none at risk after 15 s |
| 900 a second, 70% of 13 MiB/s disks; one falls to 3 | 9 puts fail with 504; 36 ranges at risk after 45 s | None fails; p99 from 227 ms to 3.1 s, then 249 ms; none at risk after 28 s; it keeps 4 replicas |
| The same again, on the final code | | None fails; p99 from 124 ms to 2.9 s, then 422 and 526 ms, then 132 to 354 ms; none at risk after 35 s |
| 600 a second; all that is sent to one node is 100 ms late | p99 from 43 ms to over 210 ms for good | p99 from 51 ms to 289 ms, then 69 to 88 ms; it leads again within 20 s of the fault's end |
| 900 a second; one process is stopped for 180 ms of every 200 | Not run | p99 from 29 ms to 201 ms, then 40 to 84 ms; none at risk |
| A closed loop saturates eight 8 MiB/s disks for two minutes | | Nobody is named |

The repeat misses the goal of twice the earlier p99 within 10 s. Gets slowed as much as puts, which suggests the shared cores, but that
is not shown. No client was connected to the late or the stopped node. The time until no range is at risk grows with the data, since its
replicas have to be copied.
