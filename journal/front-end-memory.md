# The front ends' memory

A node takes thousands of connections, each of which may carry 16 MiB, and clients may be slow on purpose. The bodies
must fit in a fixed budget, and slow clients must not starve the others.

## Keeping slow clients from holding it

| Option | Why not, or why |
|---|---|
| A fair semaphore of bytes, alone | Not built. Eight stalled uploads of 16 MiB would hold all 128 MiB, and small requests would queue behind large ones |
| A least speed for every transfer | Not built. It cuts off honest clients on slow links even when memory is plentiful |
| While someone waits, transfers older than 0.3 s keep half of the budget | The first version. Seven uploads of 16 MiB that share a gigabit link take a second each, so honest ones would be cut off. That was found by reading; loopback never showed it |
| **The same, for transfers that are not on course to end within 2.3 s** | Chosen. It counts each connection's bytes, and does nothing until memory is short. The newest are cut off, so the others finish |

## Who gets the memory next

At first there was no order: a body could take half of what was free, waiters raced for it, and the losers got 429 after
0.9 s. With values of 2 to 16 MiB from 32 clients, the large ones kept losing. Two of three runs ended with a put that
failed after 10 s of that.

Three nodes on capped disks (images in memory), a load of 2 to 2.3 GB and then 30 s of overwrites, on six cores of a busy
machine. The disks take 17 such puts a second, so 32 clients wait 1.9 s on average whatever the order. Each row adds to
the one above, and all ran at 93 to 104 MB/s.

| Version | Put p99 in s: load, overwrites | Puts refused with 429 |
|---|---|---|
| A race | 6.1, 4.0; the other runs failed while loading, at 7.3 and 5.9 | 177 of 391, in the one run that counted them |
| A line, with an eighth of the budget for those who go out of turn | 5.9, 5.6; 4.8, 4.0; 4.8, 4.0 | 122 of 941 |
| Only 32 MiB may be queued for the disks | 5.4, 5.5 | 0 of 827 |
| Only 4 MiB may go out of turn to a busy disk | 5.9, 4.1 | 0 of 821 |
| **The final rules**, on a later main, with other changes to the log | **3.5, 3.2; 3.1, 3.3** | **0 of 1,668** |
| The same at 942d6bf, as `large-uniform-75` | 5.8, 4.0; 4.2, 3.9 | Not counted; no put failed |

The line is each node's own, so a node that leads more ranges has a longer one. In the one run where that was watched, the
nodes led 3, 59 and 28 ranges. That is the likely cause of the tail that is left.

- **The wrong guess was that a line would be enough.** It let 112 MiB into the store, where a leader that has a third of
  the disks needs over 3 s for that, and the store refuses what has waited 3 s. So bodies were still sent in vain. Letting
  the store wait longer would have left too little time to commit, and turned some 429s into 504s.
- **Going out of turn is not free.** With 16 MiB for it, such uploads can make up nearly half of the disks' queue. Put p50
  fell to 1.0 s, and those in line paid for it.
- **A wait was allowed to be long, and that was wrong.** With 128 clients the line is 15 s long. Allowing 5 s a MB failed 6
  puts of 922, and 10 s a MB none of 947 (p99 14.9 s), so the first release put this wait outside the 10 s in which an
  answer begins. But a body that we have not read may lie whole in the socket buffers, and its client is then already
  waiting. The wait is now 5 s at most, and counts. A line longer than that gets 429s.
- **A strict line lets slow clients cost time.** Behind 300 stalled uploads of 16 MiB, an honest one waited 26 s while
  each was found out. Now the newest waiter gets a turn after each cut, and it waited 0.3 s.

What it costs: beside 500 stalled uploads of 2 MB, an honest one waits up to 0.35 s for as long as they stay in line.
Before, it waited up to 0.8 s, but they were all refused within one second. With data in memory and no caps, three runs
each, 1,000 clients put documents at 609 to 658 MB/s (before: 463 to 724), and 16 clients put 16 MiB values at 737 to 855
(before: 710 to 1,079). That is too noisy to rule out a loss of a tenth.

## Slow uploads

200 phones that each take 8 s for 2 MB ask for 400 MB at once. The first release stored 53, and cut off or refused the rest.

| Option | Why not, or why |
|---|---|
| Let them wait in line | 56 fit at a time, so the last would wait 24 s. We can't see whether a waiting client has sent its last byte, so that breaks the 10 s |
| Charge only what has arrived | They all still reach 2 MB together |
| A larger budget | 400 MB leaves nothing of 512 MiB, and 300 phones would fail again |
| Have the kernel buffer whole bodies | The same memory, where it is not counted |
| **A temporary file, only while slow clients make memory short** | Chosen, as in nginx. The file is never synced and lives for seconds, so it mostly stays in the page cache, which the kernel can write out and reclaim |

Only the last was built. Uploads that wait because the disks are behind are not spooled: that would add writes to a disk
that is already the limit. With one node, all 200 are stored through each API, and it peaks at 277 MiB. Through one of
three nodes on reference disks, in two runs, all were stored within 4.1 s of their last byte. That node wrote 498 MB and
another 497 MB, so the files did not reach the disk.

## Slow downloads

At first a slow download that lost its memory was broken off, after its 200. Of 240 clients that read one text of 16 MiB at 1 MB/s,
4 got it.

| Option | Why not, or why |
|---|---|
| Let them keep their memory | Seven phones would shut out every other large request for minutes |
| Drop the value, and read the rest again later | It may have been overwritten by then, and a text is decompressed once more each time |
| Send copies in chunks, so that the value can be moved aside | A copy for every download, fast or slow |
| **The socket takes what is left into a temporary file, once the memory is wanted** | Chosen. It serves gets, scans, listings and pieces alike, and costs nothing until then |
| **One copy for all readers of a version** | Chosen too. Without it 64 readers of one text fill the files' 1 GiB |

A connection reads nothing more from the store until its file has been sent, or a stalled scan would be copied out whole.

Three nodes of a dev build shared three cores with the clients, for one run each. Beside the crowd, four clients put 8 KB, 2 MB and
16 MiB and got 16 MiB through the first node. Of their 1,000 requests afterwards, one large get was refused, in the last row.

| Crowd | Before: whole, broken off, 429 | After | The first node's peak |
|---|---|---|---|
| 240 read one text through one node | 4, 21, 215 | 240, 0, 0 | 156 MiB |
| The same through three | 20, 55, 165 | 240, 0, 0 | 198 MiB |
| 240 read 20 texts through one | | 94, 0, 146 | 333 MiB |
| 300 ask for 20 texts, and never read | | | 359 MiB |

The price: once the files are full too, slow readers are no longer thrown out for a newcomer. They end by themselves, or at `limits.idle`.

## Starved cores

180 clients put one text of 16 MiB through nine nodes, all on one busy core. In three runs 94, 126 and 95 of about 250 puts got 504.
The guess was that the node's waits add up past the deadline, and for a few they did. But nearly all had never reached the store: their time ran out
on the way through the temporary file, and the deadline knew only the request's method.

Now gathering ends with 429 while 2 s are left. And a body goes to the store only with twice the time left that the slowest took there
in the last 5 s. A fixed margin of 4 or 5 s would have refused the phones above, which wait 4 s for a store that then answers at once.
Two runs then had one 504 each among the crowd, and one for the small puts beside it. A write that has been proposed and doesn't commit in time can get nothing else.

## Scans that starved midway

2,000 clients listed keys with long attributes, and in about one run of five hundreds of scans were broken off after their 200. We suspected the leader's
own lines. But a page of keys ends with the entry that goes over its room. If its share couldn't grow at once, the page was dropped and read again with
more room, so it was longer, and went over again. Now it is read again with the room that it had, and an eighth of the share is kept back for the last entry.
Four runs then gave 3,100 to 4,000 whole scans each, and none was broken off.

## Idle connections

4,000 of them, each after one put, took 715 MiB: hyper keeps its read buffer at the size that the put grew it to. A smaller
buffer would cost system calls for every large body, and would lower the limit on a request's head. So while over 256
connections are open, each is taken away from hyper between requests. With puts of 200 KB the node now peaks at 121 to 170 MiB,
and at 239 MiB with TLS as one of three. Since then, [512 may keep theirs for a moment](connections.md).

## A wrong guess: counting a value once it has arrived

A get's size is not known before it is made. The first version read the value, and dropped it if there was no room,
guessing that the disk's pace would bound what was in flight. It did not, since a node starts all the reads at once. The
tests against a store in memory passed, because that store copies nothing.

Now a read says how much room it has (`Request::GetWithin`, `PageSize::room_bytes`), and a value that does not fit is not
read. The room is a share of the spare memory, 512 KiB for a get on an idle node, so most values still take one round.

One node's peak memory, with clients that ask and then never read. Three nodes, one run each. The cases ran in this order
on one cluster, and a peak never falls:

| | Counted on arrival | Set aside first |
|---|---|---|
| After loading | 183 MiB | 175 MiB |
| 500 stalled uploads of 2 MB | 335 MiB | 275 MiB |
| 500 gets of 2 MB | 846 MiB | 280 MiB |
| 300 gets of 16 MiB | 5,399 MiB | 353 MiB |
| Then 100 clients putting 16 MiB at full speed | | 466 MiB |

Another client put 150 KB and got 2 MB in turn meanwhile. Of about 3,400 such requests, two got 429.
With the line, the first three cases and 300 stalled uploads of 16 MiB peaked at 354 MiB, and none of 2,328 requests got 429.

## The allocator

`oncekv bench --load 500MB --steady 2GB` on three uncapped nodes, three runs of each in turn. The machine was overloaded,
which inflates the CPU figures, and the ranges overlap.

| | CPU-seconds a replica for each GB | Peak memory, MiB | Idle, MiB |
|---|---|---|---|
| **mimalloc** | 3.0, 3.2, 3.6 | 237 to 249 | 38 |
| mimalloc without huge pages | 3.5, 3.6, 4.4 | 214 to 240 | 20 |
| jemalloc | 3.5, 3.8, 4.0 | 165 to 176 | 20 |
| glibc | 3.8, 3.9, 4.1 | 154 to 163 | 18 |

CPU was the goal being missed, and memory was within its 512 MiB, so mimalloc stays. It costs about 80 MiB, and
`oncekv --version` takes 13 ms with its huge pages and 6 ms without. [jemalloc has since replaced it](memory.md).

## CPU

One node on one core of a busy machine, data in memory, sampled with `perf`. With puts of 8 KiB the kernel took 54% of the
node's CPU, and `gate`, `http`, hyper and their timers and channels about 11%, with no function above 0.5%. With puts of
1 MB the node took 0.56 s a GB, two thirds of it in the kernel; the one copy out of hyper's buffer is about 6%.

Each chunk of a body used to signal a channel and set a new timer. Without that, channels and timers fell from 3.4% to 1.3%
of the samples with 1 MB puts, in one run each. The change in total CPU was within the noise.

## The rules in release 0.3.0

A value is read, from a client or from disk, only once its memory has been set aside. Requests that don't fit wait in the
order that they came, with uploads and reads taking turns. Uploads also wait while a quarter of the memory is queued for
the disks. Some of it is kept for those who go out of turn, so small values don't wait behind large ones.

| A wait ends in 429 | After |
|---|---|
| As a rule | 2 s, and 10 s more for each MB; 5 s at most |
| When the line stands still, as in an outage | 3 s |
| When the node is stopping | At once |

A node that reads for another counts that too, apart from `limits.memory`, until its answer has left. Such a read waits up to
2 s for its turn, and then gets 429. Small gets never wait behind large ones, or behind scans. A leader holds 96 MiB of the
large puts that other nodes have passed on. Further ones wait on those nodes, for up to 3 s. That limit begins once an
upgrade from 0.2 is finished.

A transfer is slow if it has not begun within 0.3 s, or is not on course to end 2 s after that. While a request waits, slow
transfers may together hold half of the memory, and the newest of the others lose theirs. They go on through a temporary
file in the node's folder, as do new uploads that would have to wait for slow
clients. Once an upload is whole, it waits for memory for up to 7 s.

These files have no name and are never synced, so most never reach the disk. They are outside `storage.capacity`.
Together they take at most 2 GiB, and at most half of the file system's free space; past that, the upload gets 429.
A download goes there only while half of that is left, and otherwise keeps its memory.
