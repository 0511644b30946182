# What connections cost

## The problem

On machines of four cores, the connections' threads took 190 µs of an autosave's 600. On 32 cores they took 2 to 3.5 cores a node
for 60,000 small puts a second. Each open request also takes a connection, so HTTP/2 was tried for the Rust client.

## The roofline

For a put, the three nodes together must read one request and write one answer, and send and receive the value twice, and two
acknowledgements. Peers' messages share their system calls once a node is busy. These are the shares of a node's connection threads, with most of
the changes below:

| | Busy, 8 KiB puts | `autosave` at 500 operations a node |
|---|---|---|
| Reading and writing sockets | 27% | 23% |
| Sleeping and waking | 9% | 15% |
| Our handler, from the route to the store's answer | 18% | 19% |
| hyper and the gate | 19% | 16% |
| Peers' messages, and handing on the loop's effects | 22% | 22% |

So with no code of ours at all, these threads would cost a third of what they do. No function of ours reaches 3%.

## How it was measured

Three nodes in memory and the client shared four cores of a machine that was overloaded. Its speed changed twofold from run to run, so
the tables give the connection threads' CPU **as a multiple of the node loop's in the same run**, summed over the nodes. Builds took turns.
Nothing here was measured on a quiet machine, or across a network.

## What was kept

| | Before | After |
|---|---|---|
| 8 KiB puts from 1,024 writers | 1.58, 1.79, 1.75, 1.66 | 1.33, 1.45, 1.42, 1.43 |
| The same runs, in µs a put | 125, 100, 70, 78 | 97, 55, 51, 76 |
| `autosave` at 1,500 operations a second | 1.59, 1.61, 1.54 | 1.54, 1.52, 1.46 |
| The slowest put of a first load by 10,240 writers, in s | 2.0, 2.3, 1.8 | 1.8, 2.0, 1.8 |

That is 17% less when busy, and 5% when not. While the machine was at its slowest, the first load's slowest put took 7 to 13 s.

| Change | What it gains by itself |
|---|---|
| A task that wakes itself is polled again at once, and wakes no other thread | Not shown: 1.49, 1.51, 1.49 without it, and 1.40, 1.46, 1.51 with it. There were only two threads, and no idle core |
| 512 connections keep their buffers for 0.5 s, however many are open. Before, none did once 256 were open | Not shown: 1.44, 1.43, 1.45 without it |
| Timers stay set from one request to the next; a request's future takes 5 KB, not 13; the budget's tables are hashed; a lane's batch is encoded into one buffer, and reported as drained once; heads are decoded where they lie | The rest. They were not measured apart |

## Shared connections

The prototype used hyper's HTTP/2, with one connection to each node, frames of up to 1 MiB, wide windows, and all streams in the connection's task.
It left out what a real one must add: revocation, the cut-off of slow clients and the seats for each stream, and a way back to HTTP/1.1.

| | HTTP/1.1 | HTTP/2 |
|---|---|---|
| 8 KiB puts a second | 15,500, 12,400, 16,800 | 10,900, 12,400, 12,600 |
| Their connection threads | 1.40, 1.46, 1.51 | 1.24, 1.29, 1.30 |
| Their p99, in ms | 138, 164, 127 | 278, 229, 216 |
| `autosave` at 1,500 a second: connection threads | 1.36, 1.41, 1.34 | 1.38, 1.35, 1.33 |
| A first load: the slowest put, in s | 1.8, 2.0, 1.8 | 3.0, 3.4, 5.5 |
| The first node's memory then, in MiB | 421, 336, 436 | 305, 327, 162 |

**It was not kept.** It saves an eighth of these threads when hundreds of requests share a connection, and memory. But it gave no more puts, and
longer tails. With few requests open to each node, as in a large cluster, it saves nothing. Loopback does not show what fewer packets
would gain where packets are costly or get lost, so that is still open.

## Also tried

| Option | Outcome |
|---|---|
| One connection thread, not two | 1.29, 1.24, 1.28 when busy, and 1.06, 1.08, 1.07 for `autosave`, with half the context switches. But that p99 was 85, 20 and 194 ms, against 11, 7 and 15. Not kept. `--threads 1` gives it |
| A thread naps for 200 µs before it sleeps, so that events come together | No gain: 1.45, 1.42, 1.43 for `autosave` |
| A read buffer of 128 KiB for each lane, not 16 | 1.40, 1.35, 1.43. Too little for 46 MB on 120 nodes |
| The listener takes up to 1,024 connections in a turn, not 64 | No clear gain: the kernel's queue overflowed in two first loads of three without it, and in one with it. The first loads under "After" and "HTTP/1.1" had it |
| Delaying TCP's acknowledgements on the control lane | Rejected on paper: the sender would probe for loss, or stall on its window |

## The wrong guess

We expected the new hyper connection for each request, and the wake-ups within a connection, to be the large items. Neither stood out from the noise.
