# A sudden load on 48 machines

## The question for separate machines

Does a sudden load still leave clients behind, now that copies keep a window of bytes under way, deltas go on beside a lagging member, and [moves end and placement rests](moves-and-rest.md)?
One machine can't say. Its nodes' loops answer at once and their disks are slow, where real machines have it the other way round. Twelve machines got over such a start even before, so 48 is the smallest cluster that has shown the bug.

The goals, with no failed request and no write whose outcome is unknown: at 3,333 saves a second for each node, no client is late after 15 s. At 233,000 a second in all, none is after 30 s.
And in a minute of steady load, placement copies under 2% of the bytes that nodes store. A client is *late* while it loads, or has a second with a p99 over 1 s.

## The answer

**Not at the goals' rates, on these machines. But release 0.7.0 did not collapse on them either,** as it had on an earlier set, so these runs alone don't show that the collapse is cured.
With fewer cores the gain is clear. **At twice the brief's rate for each node, both builds still leave four clients far behind.** Placement now copies 0 to 0.4% of what nodes store, where it copied 7 to 10%.

48 nodes of eight cores in three zones had 32 clients of four, with TLS, through `bench/fleet.py`. Each client loaded 500 MB, and then saved in an open loop: `--load=500MB --sessions=10000 --workers=256`, with a `--rate` of 5500, 8000 or 11000.
The text was 49 MB of Debian's manuals and sources. The build was `218ae638` with added log lines, and neither it nor 0.7.0 had a profile. All eleven runs shared one set of machines, each on a new cluster, and none is left out. No request failed, and no answer was wrong.

Three figures in a cell are those of the median machine, the one at 90%, and the last. Each run's link has every machine's times and stolen cores. Machines lost 0.5 to 0.8 cores on average, where the earlier set lost 1.0 to 1.5.

| Saves due a second | [160,000](sudden-load/160k-1.tsv) | [160,000](sudden-load/160k-2.tsv) | [160,000](sudden-load/160k-3.tsv) | [0.7.0: 160,000](sudden-load/160k-0.7.0.tsv) | [233,000](sudden-load/233k-1.tsv) | [233,000](sudden-load/233k-2.tsv) | [0.7.0: 233,000](sudden-load/233k-0.7.0.tsv) |
|---|---|---|---|---|---|---|---|
| Until clients had loaded, s (limit: 4) | 6; 9; 10 | 7; 8; 9 | 6; 8; 8 | 7; 10; 10 | 6; 8; 9 | 6; 7; 13 | 7; 9; 12 |
| **Until they were no longer late, s** | 6; 9; **10** | 7; 8; **10** | 6; 8; **8** | 7; 10; 10 | 6; 8; **90** | 6; 11; **20** | 7; 16; 19 |
| Writes whose outcome was unknown | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Put p50 and p99 over the run, ms | 12 and 135 | 12 and 217 | 11 and 244 | 13 and 283 | 16 and 980 | 15 and 182 | 19 and 593 |
| **The steady seconds** | 30 to 90 | 15 to 45 | 15 to 30 | 15 to 30 | 30 to 90 | 20 to 60 | 20 to 45 |
| Put p50 and p99, ms (limit: 5) | 11 and 54 | 11 and 43 | 10 and 44 | 12 and 44 | 16 and 1,400 | 15 and 73 | 18 and 87 |
| **Copied, of what nodes stored** | **0.3%** | **0.4%** | **0.0%** | 7.3% | **0.1%** | **0.1%** | 10.0% |
| A node's cores: `oncekv`; sending; stolen; idle | 1.9; 1.4; 0.6; 3.8 | 1.9; 1.5; 0.6; 3.8 | 1.9; 1.5; 0.5; 3.9 | 1.9; 1.4; 0.6; 3.9 | 2.2; 1.5; 0.6; 3.6 | 2.2; 1.5; 0.5; 3.6 | 2.2; 1.4; 0.6; 3.6 |
| Its stolen cores | 0.4; 1.3; 3.7 | 0.4; 1.4; 4.2 | 0.3; 1.0; 2.1 | 0.5; 1.3; 2.5 | 0.4; 1.5; 3.4 | 0.3; 1.0; 4.5 | 0.3; 1.7; 4.9 |
| Its loop was running, % | 68; 75; 85 | 68; 75; 80 | 68; 75; 81 | 68; 78; 84 | 76; 82; 89 | 77; 84; 89 | 78; 85; 89 |
| Its disk was busy, % | 26; 29; 33 | 26; 32; 37 | 26; 31; 37 | 27; 30; 40 | 22; 27; 32 | 23; 27; 31 | 22; 28; 36 |
| Mean put within it, ms | 8; 16; 40 | 8; 16; 29 | 7; 17; 30 | 9; 15; 31 | 13; 20; 44 | 12; 29; 50 | 17; 28; 115 |

So the first goal holds in three runs of three. The second holds in one of two: in the other, one client was late from 51 to 90 s, on a machine with no core to spare.

**The limit.** Empty ranges leave the founders in 2.5 s ([a first load](first-load.md)), and the 400,000 texts then take 1.6 s at 250,000 a second. The median client took 1.6 times that, and the last 2 to 3 times.

## Harder starts

Since 0.7.0 had passed, we raised the rate, and then took cores away: each node was pinned to three, and every eighth to two. One run each, of 40 s. The records of one node were lost.

| | [320,000](sudden-load/320k.tsv) | [0.7.0](sudden-load/320k-0.7.0.tsv) | [233,000 on few cores](sudden-load/233k-few-cores.tsv) | [0.7.0](sudden-load/233k-few-cores-0.7.0.tsv) |
|---|---|---|---|---|
| Until clients had loaded, s | 6; 9; 10 | 6; 8; 10 | 9; 12; 15 | 8; 12; 16 |
| Clients late after 15 s, and after 30 | 9 and **5** | 17 and 6 | 8 and 7 | 20 and 12 |
| Those that were late in 30 seconds or more after the 15th | **4** | 4 | **0** | 5 |
| Writes whose outcome was unknown | **147** | 239 | **148** | 480 |
| **From 20 to 40 s:** saves that were answered, a second | 295,000 | 318,000 | 233,000 | 228,000 |
| Put p50 and p99, ms | 30 and **23,000** | 33 and 11,000 | 22 and 1,000 | 47 and 14,000 |
| Copied, of what nodes stored | 6.2% | 6.6% | 0.5% | 20.2% |
| A node's cores: `oncekv`; sending; stolen; idle | 2.3; 1.3; 0.7; 3.5 | 2.4; 1.3; 0.7; 3.5 | 1.9; 1.5; 0.7; 3.6 | 1.9; 1.3; 0.8; 3.8 |
| Its loop was running, % | 85; 91; 97 | 85; 94; 98 | 69; 77; 86 | 71; 80; 87 |
| Mean put within it, ms | 30; 129; 517 | 34; 83; 263 | 19; 44; 101 | 43; 245; 626 |

## Why the last were last

| Run | Why |
|---|---|
| 160,000 | **Slower machines.** The slowest node of each run had lost 1.9 to 4.2 cores. Strain left it one or two ranges to lead |
| 233,000 | **A slower client.** The one that was late until 90 s had lost 1.8 of its four cores, and had 0.3 idle. No other was late after 15 s, and no node's mean put took over 44 ms |
| 320,000 | **Waiting for others.** One range got the load of 3.5 nodes a second into its move. That is under the four at which a move is given up at once, so it stayed whole for 10 s and grew to 300 MB. Its followers fell behind |
| | Most of its parts then stayed. At 30 s one follower was still behind in 24, and counted as recovering, which bars a move for balance. The leader was slow, and had handed over none |
| Few cores | Of the seven, six were late again only from 40 s on, for up to 13 s. That was not traced. The seventh had lost 2.2 cores |

## What stands in the way

1. **A range with two to four nodes' load waits 10 s for its move,** which is enough to put its followers behind for long. A lower limit [gave up good moves](first-load.md#wrong-guesses). A split that keeps its learner would need neither limit.
   Since these runs, [the wait shrinks as the load grows](bugs/hot-range-waits-for-its-move.md), which has not been timed on separate machines.
2. **A range doesn't leave overloaded nodes while one of its members copies it anew.** The move's last step waits for that member, up to its deadline.
3. **A load that ends sets off moves.** Limits are shares of the whole load, so the last clients' ranges count as far too busy once the others have stopped. That ordered moves of 1.4 and 2.2 GB in two runs.
4. **The loop,** which runs 85% of the time at 320,000 a second while 3.5 cores are idle.
