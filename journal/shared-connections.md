# Many calls on one connection

## The problem

[On 120 machines](where-the-time-goes.md), each client held 2,300 connections for at most 512 open requests, made 67 more a second, and resent packets. One that fell behind opened yet more.
And each request cost its node a read, a write and a wake-up of its own.

## The options

| Option | Outcome |
|---|---|
| HTTP/2, by the `h2` crate | Twice the CPU, at both ends: see below. A body that waits for memory also keeps its share of the connection's window, so one that has its memory may never get its rest |
| A binary protocol with its own requests | The least CPU, but a second front end, with its own access, memory, dating and audit. Every new route would need writing twice |
| **Our own frames, which carry HTTP's requests** | Chosen. The same handlers answer, so both transports have every route and check |

µs for one put, with 64 under way on one connection and a handler that only gathers the body and waits. One thread at each end, medians of three runs by turns, on a busy machine.
`h2` ran without hyper or the gate, with windows of 4 MiB. Ours ran with the gate's seats, clocks and links.

| Body | `h2`: node; client | Ours |
|---|---|---|
| 2 KiB | 11.2; 10.9 | 6.6; 4.5 |
| 8 KiB | 12.7; 12.2 | 7.7; 5.4 |
| 40 KB | 36.5; 17.4 | 12.6; 10.5 |

## The design

- **One task reads, runs the calls, and writes.** A task for each call would change threads twice.
- **The node never stops reading.** Holding a client back by TCP would leave its later calls in the socket, where their age can't be seen. So a body that waits for memory is copied aside, and earns no credit.
- **Bodies go one after another.** So no body that has memory waits behind one that has none. Large bodies have connections of their own for that reason, and answers are cut into frames of 64 KiB.
- **A node offers, and the client then asks.** Asking every server would cost one-shot commands two round trips, and old nodes would log each refusal. A frame must pass each way before any call does.
- **Closing names a count of requests,** so a node that stops, or wakes from a pause, leaves no write in doubt.
- **A connection watches for all its calls.** A watch for each gave up [calls that were only in line](bugs/shared-calls-time-out-in-line.md).

## What it gains

Three nodes with folders in memory on a quiet VM of 32 cores, plain release builds of `8f77300e` and of this change with its neighbours. Each cell has three runs by turns, of 4 s.
µs are those of all three nodes.

| Puts of random bytes | | 0.6.0 | Plain HTTP | Shared |
|---|---|---|---|---|
| 8 KiB, 512 at once | µs | 200, 192, 197 | 222, 226, 188 | 169, 174, 157 |
| | On the sockets' threads | 111, 106, 109 | 123, 122, 106 | 79, 80, 73 |
| | On the loops | 57, 54, 55 | 65, 72, 53 | 59, 62, 56 |
| | Thousands a second | 46, 49, 48 | 42, 39, 53 | 45, 45, 50 |
| 8 KiB, 2,048 at once | µs | 178, 178, 213 | | 159, 169, 138 |
| | Thousands a second | 62, 60, 48 | | 52, 48, 59 |
| 40 KB, 512 at once | µs | 367, 369, 395 | | 327, 295, 287 |
| 1 MB, 64 at once | µs | 6,353, 6,481, 6,062 | 5,314, 5,447, 5,140 | 5,705, 5,533, 5,284 |
| | A second | 2,143, 2,043, 2,456 | 2,591, 2,552, 3,163 | 2,947, 2,986, 3,249 |
| 8 KiB, alone | Median, ms | 0.89, 0.87, 0.86 | 1.09, 0.87, 0.86 | 0.81, 0.87, 0.85 |

So by itself it takes a small put to about 0.8 of plain HTTP's CPU, and a lone one is no slower. A megabyte costs 3% more there, and 3% less on five busy cores.
On those, with 64 at once, it took puts of 8 KiB to 0.91 of plain HTTP's, gets to 0.85, and the client's own CPU to 0.75 and 0.83.

**The goals were 0.55 of 0.6.0's CPU and 90,000 puts a second, and both are missed:** 0.86 at 8 KiB, 0.80 at 40 KB, and about 50,000.

| Of a put of 8 KiB, 64 at once on five busy cores | Share of the nodes' CPU |
|---|---|
| The front end: its system calls; frames and heads; the handlers | 2%; 3%; 12% |
| The links between nodes, and parking the sockets' threads | 22% |
| The loops | 42% |
| The disk's and the index's threads | 19% |

A front end that cost nothing would give about 0.7. **The loops set the rate:** at 45,000 a second they were 90% busy, and 90,000 needs 33 µs of them where they take 55 to 60.
Their profile is flat. Applying takes a quarter, receiving and admitting an eighth each, and no function has over 4% of the nodes' CPU.
The front end takes about 40 µs in a node for 8 in the table above, partly since its code has left the caches between calls. So more calls at once make each cheaper: 280 µs at 64, and 170 at 256.

## Faults

`bench/trial.py`, on five cores of a busy machine.

| Trial | Before | Now |
|---|---|---|
| `closing-connections`: the slowest save as 15,000 close, ms | 196 and 201, against 16 and 18 | 27, 18 and 14, against 13, 24 and 15. They are cleared away one at a time |

`struggling-client` has one client send 1,000 requests a second, mostly puts of 40 KB, to six nodes. Each fault lasts a minute, and ran once. No request failed.

| The client | Connections: before, during | Put p50 and p99 before, ms | During | Its last late request ended, s after |
|---|---|---|---|---|
| Loses half its cores | 20, 20 | 10 and 19 | 25 and 60 | 0.01 |
| Loses 1% of its packets | 28, 26 | 10 and 20 | 27 and 117 | 0.13 |
| The same, over plain HTTP | 72, 78 | 9 and 19 | 16 and 230 | 0.17 |

So sharing costs the median there, since a lost packet narrows the window of many calls. It spares the tail, probably since a loss is seldom of a connection's last packet.

On twelve machines, the first version let 4,000 open requests become as many plain connections under `--plain-http`, and collapsed. So those are bounded too.
And it shunned a leader that had refused a lookup for overload, which sent that one's writes through forwarders.

The simulator and the fault tests draw shared connections, and break them. But a planted mistake, by which a broken connection's calls counted as not taken, passed the usual seeds.
Only `gate/tests/shared.rs` caught it. The fault tests were not tried with it.

## What failed

| Trial | Outcome |
|---|---|
| `limits.gather` of 0.5 and 1.5 ms, so that calls pass the loop together | 226 and 212 µs for 225, one run each. So the connection doesn't hold back its wake-up of the loop either |
| Finding what a plain get has gained since `b6182947` | It is 3 to 11% up to this change, and 5 to 7% more with it. Two profiles had the loop and the sockets' threads grow alike, and no function stand out |
| Keeping the writes' state out of a request's future, which is copied several times as it is made | Kept. A request copied about 30 KB so, which was 1.4% of the nodes' CPU. Not timed by itself |
