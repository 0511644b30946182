# The target, on 120 machines

## The question for separate machines

[The last run of this size](where-the-time-goes.md) took 318,000 whole saves a second, and left its clients seconds behind. [Twelve machines](twelve-machines.md) have since held a tenth of the target.
Do 120 take 400,000 whole autosaves a second, and 800,000 from our client? What is the p99 over five minutes in which a zone is silent for one, how many bytes cross between zones, and what does a machine's loss cost?
Twelve can't say: there a node has eleven peers and not 32, a client talks to twelve nodes and not 120, and the slowest of 20 machines is not the slowest of 200.

## The runs

`36d412df`, the guided build, on 120 nodes of eight cores in three zones, with 80 clients of four that knew their zone, and TLS. The machines, the caches and the load are those of the last run. A round trip took at least 2 ms.
Four loads followed each other on one new cluster, **once each**, in the table's order. Each began at its full rate, on keys of its own. `verify` passed after the third, in 21 s. No answer was wrong.

Three figures in a cell are those of the median machine, the one at 90%, and the last. Each load's link has every client's times, and every machine's stolen cores and resent packets.

| | [Our client, 403,000 due](full-fleet/400k.tsv); a zone silent for 60 s | [Our client, 806,000 due](full-fleet/800k.tsv) | [Whole, plain HTTP, 403,000 due](full-fleet/whole.tsv) | [Our client, 403,000 due](full-fleet/loss.tsv); a machine destroyed |
|---|---|---|---|---|
| Seconds of the load that count | 130 to 430 | 46 to 106 | 48 to 108 | 65 to 173 |
| Saves done a second | 394,000 | **667,000** | **397,000** | **403,000** |
| Put p50 and p99, ms (limit: 5) | 17 and **254,000** | 28 and 61,000 | 56 and 37,000 | **14 and 92** |
| Each client's p99, ms | 113; 114,000; 286,000 | 428; 76,000; none answered | 1,400; 20,000; 69,000 | 71; 120; 527 |
| Clients with a p99 under 2 s, and theirs, ms | 62: 223 | 49: 820 | 48: 1,009 | 80: 92 |
| **Requests that failed,** in the whole load | **13,232** | 559 | 1 | 0 |
| Writes that `bench` made anew, as their outcome was unknown | 33,564 | 6,176 | 40,691 | 0 |
| Bytes between zones for a save, with the gets and scans | 4,300 | 4,600 | 13,500 | **3,900** |
| Until clients had loaded their 40 GB, s | 14; 22; 31 | 5; 14; 24 | 8; 11; 18 | 4; 6; 9 |
| Mean put within a node, ms | 16; 50; 464 | 24; 292; 593 | 29; 43; 246 | 12; 20; 36 |
| **A node's eight cores:** `oncekv`; sending; stolen; idle, % | 19; 17; 10; 52 | 24; 16; 14; 45 | 25; 21; 10; 42 | 21; 18; 11; 49 |
| Its loop was running, % | 52; 63; 74 | 68; 81; 96 | 63; 70; 77 | 60; 69; 75 |
| Its disk was busy, % | 47; 54; 58 | 47; 58; 61 | 49; 58; 63 | 53; 60; 64 |
| **A client's four cores:** `bench`; sending; stolen; idle, % | 24; 14; 10; 50 | 33; 12; 11; 43 | 24; 20; 9; 46 | 22; 14; 11; 52 |
| Packets that it resent a second | 3; 5; 13 | 0; 2; 6 | 224; 472; 625 | 0; 2; 4 |

The bytes are TCP's, plus 52 for each packet. Packets of up to 60 KB make that a little low.

**The limit.** In the last load a save took 920 µs of the nodes' machines, half of it in their tunnels and kernels, and 280 µs of a client's. The cores that were not stolen would allow 930,000 a second, and the clients' a million.

**The goals.** The bytes between zones hold, in the last load. So does the p99 beside a machine's loss: 71 ms before it, 92 after, and 95 as the stand-ins came. All 133 of its ranges had a stand-in after 74 s. That build spread their arrival over 15 s, which [the release does not](arrival-of-stand-ins.md#the-pace-cost-a-promise), so its p99 then may be higher. When each began to vote was not recorded, and the copying of old values, which begins after ten minutes, was not run.
Whole saves come within 1% of 400,000, but with a backlog. **The 800,000, the p99 of 50 ms, and "no failed request" are missed.** So is the slowest save as the zone was lost: 1.2 s even for the 62 clients that kept up. Their p99 was 259 ms before the cut, and 157 during it.

## Why the last were last

| Who | Why |
|---|---|
| A dozen clients of the first load, which fell minutes behind and had its failures | **More work.** [Their ranges stayed on overloaded nodes](bugs/overloaded-nodes-keep-their-ranges.md), while half of all cores were idle. Of the worst six, five had lost under a third of a core |
| The slowest of the second | The same signs: a tenth of the nodes took twelve times as long for a put as the median one |
| The slowest of whole saves | **Lost packets.** The worst three resent about 600 a second. Two of the worst six had also lost over a core |
| The slowest of the last load | **A slower machine.** The worst six nodes had lost 1.6 to 2.4 cores, and two of the worst four clients over one |

## What stands in the way

1. **An overloaded node sheds its ranges too slowly,** and its saves grow dearer meanwhile. That made the first load's tail and its failures. The last load was the same, but met a cluster that had 3,500 ranges already, and had none.
2. **Stolen cores,** for the rest. Even the calm 71 ms is over the goal. A put took 12 ms within the median node, and a get as long, since both wait for turns of a loop that is 60% busy.
3. **Placement never came to rest.** It copied 100 to 400 MB/s throughout, and some nodes went from no replica to 60 and back within a minute. Whether that helps the tail or harms it was not measured.

## The second question

Why did those ranges not leave? Twelve machines had not shown it, so a second cluster had 48 nodes and 32 clients, with placement's orders logged. [The bug's file](bugs/overloaded-nodes-keep-their-ranges.md) has what it showed.
