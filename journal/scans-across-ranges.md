# Scans across ranges

## The problem

A scan must be one point in the commit order, but ranges have separate logs, and no clock may be trusted. A cursor must be
of that same point, so even a page of ten keys has to fix the state of its whole span.

The first design had every range take a snapshot, and then confirm that it had applied no write since. If one had, every
leader logged a barrier and held new writes until the slowest had answered. With 445 busy ranges, first pages in a loop cut
puts to 24%, and 142 of 221 failed. Every write was compared with every open snapshot, so a node refused scans beyond 8,192.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Timestamps from one oracle, and multi-version keys | A round trip to one group for every batch of writes, scan or no scan |
| Hybrid clocks in the entries | A write that finished before the scan began can carry a later time, unless clock error is bounded. And clients order writes through channels that carry no timestamp |
| Snapshot each node, and withhold the *answers* that would reveal later writes | Reads and followers reveal them too. So do other scans: two that visit two nodes in opposite orders can each see a write that the other lacks |
| Confirm a range's leader only when it is first read | A leader that changed in between ends the scan, and a backup lasts for hours |
| **Snapshot each leader's node, and put off its *commits*** | |

## The choice

A write takes effect when its leader's commit index passes it, and nothing can reveal it sooner. So a leader that leaves
acknowledgements uncounted for a moment freezes its range for everyone, while writes are still taken, synced and shipped,
and reads are still served. Concurrent scans need no ordering, since each sees a state that really was the committed one.

The hold plays no part in safety. The confirmation compares each range's commit position with the snapshot's, and then hears
from a majority, with one message to each peer. That comes after the hold has ended. A lapse, a new leader, a split and a
merge need no cases of their own. With no scan open, a write pays two lookups in an empty map.

| Detail | Reason |
|---|---|
| A first round asks who leads what | No writer waits for an election. It also times each node |
| Slow nodes are held first | The others are then held for their own round trip alone |
| A hold lapses after four round trips, of at least 2 ms each | A lost coordinator costs that much. Each failed try doubles it |
| A frozen range is claimed by the neighbour that is absorbing it | A merge takes half a second, and a large cluster may always have one under way |
| Scans go to the leader of their last range, and share cuts by their end | Open-ended scans from any start and any node meet in one queue |
| After a cut that delayed writes, its queue rests 32 times as long | That bounds the cost of a loop. An idle cluster never rests |
| The node names its own snapshot | A late copy of a message can't put a newer snapshot under an old name |
| One pin covers only the spans that the node leads | A pin on the whole span would keep every overwritten value three times |
| An S3 page tries 1, 2, 8, 64 and 1,024 ranges, and then all | It has no cursor, and nearly always fits in one range, which needs no cut |

## Figures

Debug builds, with all nodes and clients on three cores of a machine that was busy with other work, and data in memory. So round trips
were 10 to 25 ms, and the runs can't be compared with each other. Six nodes took 32 KiB puts from 48 writers, and
`scan?prefix=&limit=10` ran in a loop during every other two seconds.

| | Ranges | Puts a second, without and with scans | Put p99, ms | Pages, failed | A page, median |
|---|---|---|---|---|---|
| Before | 321 | 2,817, 2,002 (71%) | 39, 83 | 119, none | 193 ms |
| After | 320 | 3,229, 3,014 (93%) | 35, 44 | 50, none | 421 ms |
| After, longer | 435 | 1,423, 1,393 (98%) | 92, 91 | 69, none | 772 ms |

The old failures didn't show at this rate of puts. The price of the rest is in the last column.

| Case | Result |
|---|---|
| A first page every 0.3 s beside 16 writers, on 128 MiB nodes | None of 18,107 puts was refused |
| 30,000 forgotten first pages | None was refused. Puts a second were 2,861 and 2,963 before, and 3,047 and 2,529 with the cursors open |

## Scans that were broken off

One scan in 32,000 was, in a read-back on 120 machines with slow disks. The release does the same on one machine whose disk is capped
at 8 MiB/s: 6 of 250 scans ended with "a scan failed midway", as unavailable. A node read every page that it was asked for at once, so a
later page could wait past its 8 s. A first page that did so was tried again by the client, unseen. Whether the large runs had this very cause
was not checked.

Trying a later page again was not enough. Reads that nobody waited for any more filled the disk's queue, and that run delivered 0.3 MB/s.
Now a node reads 8 MiB for scans at a time, later pages first, and refuses a page that has waited for 2 s. Two runs delivered 5.0
and 4.2 MB/s, against the release's 3.1. In the one where they were counted, no scan was broken off. A quarter to a third still ran out of
time, being refused at their start.

A call that was lost with its connection also ended a scan, though every snapshot was still there. It is now tried again for 4 s.

## Round trips

A scan of 17 ranges took 16 round trips: one to find the leaders, one to open, two to confirm, and one for each stretch on another node.

- **Stretches are asked side by side.** Nobody knows their sizes, so each gets four times an equal share of the page. With twice, 16 ranges took 6 to 9 round trips. One that had more is asked again, and one that doesn't fit is dropped.
  To ask each for a whole page would read up to 32 pages for one. A later page asks ahead only once its first stretch has ended, so a long scan pays nearly nothing.
- **A first try leaves out the round that finds the leaders,** if the routes name them all and each has been timed before. A wrong guess costs one hold, which lapses as ever.
- **A scan that stops at its limit takes up to 7.** It gives a cursor only if an entry is left, and looks for that with a later page, which first reaches a majority. To save that, a page would have to say
  whether it knows of another entry. That changes a message, and is not built.
- **Not built:** reading beside the confirmation would save one more. But a part shows a committed batch only once it is confirmed.

## What is left

- Every range of the span needs a leader at the same moment. Where hand-overs never pause, a scan of everything has to try several times.
- Scans with different ends don't share cuts or rests. Only the lapse bounds what they cost together.
- A part lives on one node. If that dies, the cursor is gone, though the range has a majority.
