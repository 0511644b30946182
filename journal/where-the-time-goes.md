# Where the time goes, on 120 machines

## The question for separate machines

The main job last ran at full size [on machines of four cores](peak.md), four releases ago. Do 120 nodes of eight cores take 400,000 whole autosaves a second with default settings, so with TLS? What do the machines wait for, and which are last?
One machine can't say: its nodes share cores, never differ, and have a few peers where these have 80.

## The run

`b6182947`, the plain release build, on 120 nodes in three zones, with 80 clients of four cores. All were virtual machines that share hosts with other tenants, and their traffic went through tunnels on the same cores.
A round trip took at least 3 ms, and a sync at least 0.6. `bench/fleet.py` ran each machine, and `bench/breakdown.py` gave the figures. Each client loaded 500 MB and saved 10,000 open drafts of public text, with 256 workers.

The three runs followed each other on one cluster, **once each**. They are short, since the machines cost 21 core-hours a minute. The cluster was never settled: it went from 2 ranges to 4,535 in five minutes.
No request failed, no answer was wrong, and `verify` passed in 25 s.

## The table

Three figures in a cell are those of the median machine, the one at 90%, and the last.

| | Whole saves, closed loop, on an empty cluster | **Whole saves, 404,000 due a second** | Edits, 404,000 due a second | The same, 10 to 35 s into a zone's silence |
|---|---|---|---|---|
| Saves done a second | 249,000 | **318,000** | 400,000 | 412,000 |
| A minute's 24 million would take, s | 97 | **76** | 60 | 60 |
| The limit for those, s | 38 | **38** | 28 | 28 |
| Until clients had loaded their 40 GB, s (limit: 2) | 19; 25; 28 | 8; 13; 16 | 9; 12; 18 | |
| Put p50 and p99, ms (limit: 7) | 47 and 820 | 6,300 and 24,000 | 75 and 10,700 | 244 and 15,800 |
| Each client's p99, s | 0.9; 1.2; 1.4 | 12; 23; 37 | 1.9; 6.1; 15 | 2.1; 13; 20 |
| Mean put, and get, within a node, ms | 44 and 41 | 58 and 49 | 45 and 54 | 60 and 53 |
| **A node's eight cores,** on average: `oncekv` | 19% | 25% | 23% | |
| Sending: the tunnels, and the kernel's other work | 15% | 18% | 14% | |
| Stolen by other tenants | 13% | 16% | 17% | |
| Idle | 52% | 40% | 46% | |
| Its loop was running, % | 56; 73; 76 | 64; 74; 80 | 68; 84; 93 | |
| Its disk was busy, % | | 49; 63; 72 | 49; 60; 69 | |
| A batch of its log took, ms | 6; 13; 36 | 9; 19; 57 | 11; 27; 99 | |
| Nodes with almost no work | 43 | 13 | 17 | 12, and the 40 |
| Nodes that lost over two cores | 17 | 24 | 26 | |
| **A client's four cores:** `bench`; sending; stolen; idle | 19; 16; 15; 50% | 26; 17; 15; 42% | 27; 13; 15; 43% | |
| Packets that it resent a second | | 239; 559; 823 | 5; 9; 16 | |
| Connections opened a second, in all | 2,700 | 5,400 | 2,900 | 900 |

An open loop counts from when a save was due, so its seconds are a client's backlog. In the closed loop, nine clients in ten ended within 6 s of the median one, and the last 3 s later: that is the skew of their loads.

**The limits.** For rates, they are the cores that were not stolen, over the CPU that a save can't avoid. A whole save needs about 130 µs in the nodes, and took 540 more in their tunnels and kernels: 804 cores allow 1.2 million a second.
But it took 430 µs on a client's machine, and 273 cores allow 635,000. So the clients set the limit. For edits, 320 µs allow 850,000. One put needs two round trips and a sync.
A replicator with no logic and no TLS, which sends to leaders at random, did **243,000** on the same machines, with a p99 of 1.1 s. So the slowest machines hold back anything that doesn't avoid them.

## What they waited for

**The machines mostly waited, and not for their disks.** Two fifths of all cores were idle while clients fell seconds behind.

- **A get took as long as a put,** though it writes nothing, and a put took 7 times its limit within the node. Both need a turn of the leader's loop and a follower's answer, over several hand-overs between threads. On average 1.2 of a node's threads were ready and had no core,
  while 3 cores were idle. We take that for the cost of waking a virtual core that has been stolen. It was not traced further.
- **Requests that queued in a node,** at 318,000 a second: 13.6 on average for a leader that they were passed on to, 7.5 for memory, 0.6 for a range's change, 0.1 for followers, and none for the disk. That is 8 of the 58 ms. Clients' routes were stale, as ranges split and moved, and 2,500 puts a second got 429.
- **A client has at most 512 requests open,** so it falls behind for good once their mean passes 92 ms. Whole saves took about 116, so half of that was spent outside the nodes. A client held some 2,300 connections for those 512 requests, opened 67 more a second with TLS, and resent packets.
- **Placement was still copying** 240 to 300 MB/s, and load was uneven: of edits, the median node led 2,800 a second and the busiest 11,200.

## Why the last were last

| Who | Why |
|---|---|
| The slowest clients of edits | **A slower machine.** The worst six had lost 1.3 to 2.3 of their four cores, and the median one 0.4 |
| The slowest clients of whole saves | The worst two likewise. But one had lost no core, and resent 740 packets a second: too many bytes on too many connections |
| The slowest nodes | **A slower machine.** For edits, the worst six had lost 2.9 to 4.3 of their eight cores, and a batch took them 31 to 99 ms. Placement had taken most of their leaderships, but 21 of the 26 that lost over two cores still had busy loops |
| The zone's loss and return | **A fault.** The median save due in the first 10 s of each waited about 2 s. The cut itself took 4 s to reach all machines |
| The first load | **Waiting for others.** All began on one range. Nodes answered some puts with 504, and a few with 400, and the clients sent them again. Neither was traced |

## What follows

1. **Fewer bytes, on few connections.** Edits alone took the rate from 318,000 to all that was due, and the resent packets from 239 to 5. With shared connections a client also needs no limit of 512.
2. **Fewer hand-overs for each request,** since each may wait for a stolen core, and less work on the loop: it is the only thread near its limit.
3. **No request should wait for one slow machine,** and leaders should be spread by load sooner.

A disk's speed is not in the way here, and less CPU in the codec would not show.
