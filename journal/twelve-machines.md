# Twelve machines, at a tenth of the target

## The question for separate machines

[On 120 machines](where-the-time-goes.md) clients fell seconds behind while two fifths of all cores were idle. One machine doesn't show that: its nodes and clients share cores, lose no packet, and never differ.
Do shared connections, and then saves that travel as differences, end that backlog? What sets the p99 next, with all machines up and with a zone silent?

## The runs

Twelve nodes of eight cores in three zones, and eight clients of four, with TLS. The machines, the scripts and the load are those of the run on 120. A round trip took at least 2 ms.
Each cluster was new, and **each figure is of one run**, on a build with neither LTO nor a profile. Stolen cores differ from run to run, so only large differences mean anything. No request failed and no answer was wrong in any.

| Build | Load, saves a second | Put p50 and p99, ms | |
|---|---|---|---|
| `d15f7b63`: shared connections | Whole, over plain HTTP, 40,000 due | 7,800 and 24,000 | 27,000 were done. With 4,000 requests open, clients spent 2.3 cores, and nodes refused for memory |
| | Whole, shared, 40,000 due | 20 and 20,000 | Six clients had a p99 under 630. Two fell 30 s behind, one of them with no core stolen |
| | Edits, 40,000 and 80,000 | 14 and 92; 31 and 380 | |
| `a55196f2`: puts go as edits | Our client's default, 40,000 | 20 and 30,000 | **It collapsed:** see below |
| `75729bd0`: quicker failover | Edits, 40,000: calm; a zone silent | 8 and 41; 15 and 104 | The slowest save at the cut took 773 ms |

**The collapse.** One node was overloaded for a few seconds. Saves of one document then overlapped in the client, so that the second had no base. It went whole, raced the first, and made the next four go whole too.
Those ranges' nodes stored 9 to 20 KB a save for 0.5, which kept the overload. Clients also left a leader that was only busy, and sent its writes through other nodes. A closed loop shows none of this, and nor did one machine.
Overlapping saves of one key now take turns. We first suspected [the rule that a base must have spread](damaged-bases.md), but plain edits recovered under the same rule.

## The table

`038d1195`, with those fixes. `verify` passed. Three figures in a cell are those of the median machine, the one at 90%, and the last.

| | Our client, 40,000 due | The same, a zone silent for 45 s | Our client, 80,000 due | Whole, plain HTTP, 40,000 due |
|---|---|---|---|---|
| Seconds of the run that count | 40 to 82 | 86 to 127 | 33 to 60 | 22 to 47 |
| Saves done a second | 40,300 | 40,300 | 80,600 | 40,100 |
| Put p50 and p99, ms (limit: 5) | **15 and 56** | **17 and 73** | 40 and 230 | 27 and 7,100 |
| The median client's p99, and the last one's | 54; 73 | 57; 124 | 199; 300 | 131; 7,300 |
| Bytes sent for a save | 1,700 | | 1,500 | 40,500 |
| Until clients had loaded their 4 GB, s | 4; 7; 7 | | 3; 4; 4 | 5; 6; 6 |
| Mean put, and get, within a node, ms | 12 and 14 | | 57 and 55 | 30 and 29 |
| **A node's eight cores,** on average: `oncekv` | 23% | | 30% | 30% |
| Sending: the tunnels, and the kernel's other work | 13% | | 12% | 15% |
| Stolen | 14% | | 15% | 16% |
| Idle | 48% | | 42% | 37% |
| Its loop was running, % | 68; 82; 85 | | 84; 90; 92 | 72; 80; 87 |
| Its disk was busy, % | 30; 33; 35 | | 23; 28; 30 | 26; 33; 44 |
| **A client's four cores:** `bench`; sending; stolen; idle | 24; 12; 8; 54% | 25; 11; 13; 49% | 39; 9; 10; 39% | 22; 19; 12; 45% |
| Packets that a client resent a second | Under 1 | 2 to 4 | Under 1 | Up to 100 |

From second 40 to 155 of the first run, with the cut and the return, the p99 was **73 ms** and the slowest save 593 ms. The cut took up to 400 ms to reach all machines. No election was held but at the cut.

**The limit.** One put needs two round trips and a sync. At 80,000 a second the nodes and their tunnels took 500 µs for a save, so the 82 cores that were not stolen would allow 165,000. The clients' 29 would allow 150,000, at 190 µs.

## Why the last were last

| Who | Why |
|---|---|
| Every run's first 20 to 35 s, with a p99 of 3 to 12 s | **More work.** A new prefix lands on a few ranges, whose three nodes get the load of twelve until those have split and moved. The clients then work off their backlog |
| The slowest client of whole saves | Still that backlog. It had lost 0.6 cores, and resent 78 packets a second |
| The slowest client beside the silent zone | **A slower machine:** it had lost 1.9 of its four cores |
| The slowest nodes | **A slower machine.** They lost 3 to 4 of their eight cores, and placement took their leaderships. With a zone silent, every commit of their ranges still needs them |

## What stands in the way

**The loop.** It runs two thirds of the time at 40,000, and is full at 80,000, while two fifths of all cores are idle. A get takes as long as a put, since both wait for its turns. A node that leads almost nothing still has its loop 45 to 55% busy.
Its profile on these machines is flat: copying memory and being woken are the only items over 3%. [Two earlier attempts](loop.md) found the same. Not tried here: the guided build, and two nodes on each machine.

## A machine is lost for good

How long do its ranges have two voters, and what does their repair do to the p99, with clients that know their zone?
One run of the same build, at 40,000 a second. These machines lost twice as many cores to other tenants, 2.2 of eight on average, so only its own stretches compare.

| Seconds from the loss | Put p50 and p99, ms | Slowest | Stored by all nodes, MB/s | |
|---|---|---|---|---|
| The 37 before | 25 and 199 | 1,205 | 66 | |
| 2 to 42 | 32 and 244 | 845 | 160 to 280 | No new base gets deltas [while a member is down](damaged-bases.md) |
| 42 to 57 | 37 and **2,241** | 12,447 | | Stand-ins joined. Writes waited for their ranges' changes, which was not traced further |
| 57 to 117 | 23 and 211 | 1,009 | 75 | |

No request failed. Going by the stored bytes, ranges had three voters again within a minute. But the stand-ins' arrival cost a p99 of seconds, where the goal is 100 ms. The run ended before `repair.after`, so `verify` found the lost node's replicas unchecked.

Not run on twelve machines: a run of five minutes, and a count of the bytes between zones.
