# A first load

## The problem

A new cluster has one range on three nodes, and 10,240 writers all meet there. On 120 machines 1,028 puts failed, the slowest took 14.5 s, and the
founders reached 721 MiB. The goal: no failure, and no put over 3 s.

To reproduce it cheaply, the three founders each get a machine of four cores, and about 120 other nodes share 9 to 21 more. 80 runs of
`oncekv bench --workload autosave --load 100MB --steady 0 --workers 128` are the *Rust* writers. The *plain* writers are a script, with one connection each to a random
node, and new keys with 40 KB of text; it counts a refusal, and sends the put again. That costs one or two core-hours a run.

## The roofline

Three founders take 8,000 to 12,000 of these puts a second, so a fair queue of 10,240 lasts about 1.2 s. Anything longer is unfairness, work done twice, or a queue
that has gathered at one node. A move takes 0.7 s at best, so the first leaders can leave after 1 s, and the founders be free after 2.5 s.

## What took the time

| Seen | Change |
|---|---|
| The first split came after 1 to 2 s, as traffic was metered and reported once a second | A surge is reported in the next tick, and placement works out shares at once |
| Ten rounds of halving took 13 s, and each made the waiting writes void | Up to 63 splits go into the log together |
| The founders went on splitting until they had over 1,000 replicas, each of which had to move | While a member has three times its share, a range may keep a node's whole share. About 55 ranges leave, and then split |
| A leader that leaves hands over to a member that stays, which was another founder | A follower leaves first, and its replacement then leads |
| Ranges stood still for exactly 3 s. A new leader had dropped an order, as its first entry was not applied yet | An order stands for a second |
| Clients that start late fall into a few gaps between the first keys. Those ranges were moving by then, and could not split for up to 10 s | Such a move is given up |
| Each of 120 forwarders could send a leader 6 MiB | Together they get 32 MiB, beyond what has lately been answered |
| The Rust client sent everything at once, and kept a route for 3 s | A window for each node; a changed route is trusted only as long as it has held |
| A late probe counted as silence, and a late lookup made the client avoid the leader | Neither counts if the node has answered anything else |

## Runs

Each cell is one run: the slowest put in seconds, then how many took over 3 s, and any failures or refusals. Each row has its own machines, and has the changes of
the rows above. A row's first run meets machines that have just booted, where the founders do half as much in the first seconds. A Rust run has 200,000 puts, but
in the middle four rows most were stopped after 12 s, with 157,000 or more.

| Build | Rust | Plain | The fullest node, MiB |
|---|---|---|---|
| `da76891`, others on 9 machines | 11.3; 11,237 | 9.2; 6,177; 235 refused | 728 |
| `da76891`, on the machines of the last row | 15.8; 14,468; **1,114 failed**, and 37 clients of 80 gave up | | 659 |
| Surges, splits, moves, both windows | 4.9; 3,855 | 4.0; 231; 2 refused | 550 |
| Moves are given up | 5.6; 1,410 and 7.5; 2,763 | 9.8; 6,972; 2,914 refused | 631 |
| Orders stand; routes are trusted less | 7.9; 4,611 and 5.2; 1,944 | 3.9; 53 | 579 |
| The client's window opens only when stuck, and not after 2 s | 9.2; 3,257 and 4.9; 510 | 4.7; 97; 2 refused | 485 |
| `602760e`: it lets in a quarter at least; the node has another allocator | 7.3; 3,118 and 5.4; 2,293 | 5.6; 333; 24 refused | 452 |

No Rust put failed in any run after the first two rows. In five runs of the first four rows, the script's own polling had moved one replica to a shared machine before the load.
One more cluster's results were lost. The changes were not measured apart, and the spread between runs is as large as the steps after the first.

**The failures are gone, but 3 s is missed.** Half of the nodes lead after 3 to 5 s, where it took 11 s.

In placement's model, which has disks but no processors, 120 nodes reach 85% of their speed in 9 s, and in 15 s with disks of 10 MiB/s.
[The earlier finding](placement.md#spreading-a-first-load), that ranges should split fully before they move, was for halving.

## Wrong guesses

- *A write should pass a full window after 2 s.* Then all passed together, on thousands of new connections. It now passes only if the window has had no answer for 2 s.
- *The narrowest window can be a few writes.* A node that is late for other reasons, such as its copies, then serves a client's 128 writers four at a time.
- *A node's quickest write is its natural delay.* The first write already meets the queue. Any kind of answer counts now.
- *A move is hopeless at two nodes' load.* Leaders' figures differ by more in the first second, so good moves were given up. It is four.
- *Compression should yield the processor to the loop.* With `nice 10` on the founders, the slowest puts took 4.3 and 5.2 s, and a plain one 4.9 s. Not kept.

## What is open

- A move takes 2 to 4 s while its leader is overloaded, as each of its steps waits behind writes.
- Load is what a node serves, and not what waits for it. Once most ranges have left, a founder no longer looks overloaded, though its writers still queue.
- Plain writers gather at whichever node is slowest. Once that takes under 3,400 puts a second, 10,240 of them wait over 3 s, and get 429.
