# Silent deaths

**The problem.** A machine that loses power sends no reset. Its peers count it as down after 1.6 s without a pong, and saves once waited that long. The goal is 300 ms, also when a whole zone goes.

## Suspect early, and act only where a wrong guess is cheap

To count a peer as down sooner would not do. That fails every call to it, and restarts copies and scans. So there are two more states: *quiet*, in which requests look elsewhere, and *overdue*,
in which followers stand. The pre-vote makes both followers agree. No answer depends on either.

Release 0.5.0 derived both from the pings: 0.3 s apart, with 0.3 s of patience, acted on at ticks of 0.1 s. That took the slowest save from 1,538 to 672 ms for one node. A lost zone still took 1,100 to 1,400:

- The client waited 200 ms, probed one other node at random, and waited 400 more. That node was often dead too.
- Each client found each dead node by losing a save to it.
- Patience was three times the longest recent delay. So after one pause of 0.5 s on each node, the slowest save took 1,500 ms.

## Options for 300 ms

| Option | Outcome |
|---|---|
| A tick of 25 ms, and quicker timers in the client | 179 to 264 ms. But it makes four times the pings, and had eight needless elections beside pauses of up to 100 ms |
| Probe any peer that was busy and has stopped sending | Not built. Under a light load each message would be followed by probes |
| A node that finds a peer late tells all others | Not built. One pause would cost a message for each pair of its 20 or more peers |
| The client resends a save to a follower after 50 ms | Not built. Each pause would cause resends, and a resend after a split can end in `outcome_forgotten` |
| **Probe a peer only while it owes an answer, and let whoever waits ask the members** | Chosen. A healthy or idle cluster sends nothing more |

A save that meets a dead leader now goes like this:

| At, ms | |
|---|---|
| 20 | The client or the forwarder probes the leader |
| 45 | It asks both followers for the route. They probe the leader, unless they have been waiting for it already |
| 210 | The leader is overdue at both. One stands at once, and their answers name it as missing |
| 235 | The client has heard that, and its resend has committed |

The 160 ms of patience is what is left of 300 with some slack, and is well over the 100 ms of an ordinary pause. It counts only time in which the waiting node ran.

**Patience** is twice the third longest delay of the last 35 s. No rule can both fail over in 300 ms after one long pause and sit through the next. So a node's first three long pauses may each cost an election,
which is shorter than the pause. A node that is replaced counts as down only after 300 ms, so that a shorter pause ends no copy.

**A probe is no ping.** The index's room is counted from the pace of pongs, and a pong is timed from its tick. It is an empty `ReadStates`, which release 0.6.0 answers too.

**Names in answers.** URLs of a zone of 40 would not pass a proxy's limit for headers, so the header has names, and at most 512 bytes. A node that is cut off misses everybody, and would draw all clients to itself.
So it names a voter only if their range has a majority without it. A client believes a name until that node answers its probe. A write that can't be repeated doesn't leave on such hearsay.

## What the first runs showed

`bench/trial.py lost-zone`, on four cores of a busy machine. Most cuts took 240 to 270 ms at once. The rest each had a cause of its own:

| Slowest, ms | Cause | Change |
|---|---|---|
| Puts: 940 to 1,005 | Placement ordered live leaders to hand over to dead nodes, which now led little. A failed hand-over holds writes for 1 s | A hand-over ends once its successor is overdue |
| Gets: 400 | A follower's read waited for its old leader until that counted as down | Such calls end once their node is overdue |
| Puts, in the simulator: 420 | A round of questions about a write's fate waited for the quiet leader too | No quiet member is asked |

## A killed process

Its sockets close, so nothing has to be guessed. The wait was for the next tick, and is gone. What is left is the kernel's: it closes a process's files only after it has torn down its queue for asynchronous I/O,
which waits for RCU. Until then the process looks paused.

| `kill -9`, three times each, on a busy machine | Until the process was gone, ms | Slowest save, ms |
|---|---|---|
| As it runs by default | 105 to 119 | 102 to 119 |
| With `io_setup` refused, so that it writes from threads | 10 to 12 | 19 to 23 |

Threads cost a third of a node's CPU. A helper process that kept the memory alive would let the sockets close early, but also the folder's lock, with writes still under way. We left it.

## A rolling restart

`bench/trial.py rolling-restart` has a goal of 100 ms, and **misses it**. Before any restart its slowest save takes 50 to 70 ms. Each row is one run of six restarts.

| Change | Slowest save, ms | What was left |
|---|---|---|
| None | 899; 622; 315 | Ranges were handed to the node that had restarted 2 s earlier, and waited behind its catch-up |
| A successor that has just returned, or has a backlog, is chosen last. One with a commit to apply does that at once, and doesn't wait to be asked again | 298 in one stop, and under 100 in five | `can-stop` counts a follower that is up to 1.5 s behind. Once the stopping node has gone, each commit waits for that one |
| Also, a stop lasts 3 s beside a peer that has just restarted | 623, for two saves outside the stops | Not traced; probably placement's own hand-over to a returning node. This was left out, since every stop took 4 s |

**Waiting until a returning node is level** was then tried, and is left out. Its leaders reported it as lagging wherever it was over 0.4 s behind, until it had kept up in all their ranges for a second.

| Busy cores | Slowest save, ms | Saves over 200 ms |
|---|---|---|
| The trial as it is, without that | 81 | 0 |
| `rest=0.6 mib_s=7`, without; two runs | 750; 619 | 112; 69 |
| The same, with it | 245; 228 | 1; 2 |

It was built only together with [no patience for a late disk](unsynced-commits.md#no-patience-for-a-disk-that-is-known-to-be-late), and 2 of 892 stories failed. Both also fail with that change alone, so this one may be sound.
A first form, which reported the node in all ranges until it was level in all, made 97 of 332 estimates of a refill wrong, against 55 for this. Placement goes by that list for much else.

## Flapping

Placement counts a report after a gap of 2.5 s, or from a new process, unless the last said that the stop was clean. One failure must not count, or every
crashed node would stay idle for minutes. Shorter silences are left to the patience above.

## On quiet cores

`eddb0269`, built without LTO. The trials ran side by side, each on four to six cores of its own. Each run had one cut of a zone, and 12 s of pauses. Release 0.6.0 was not run beside them.

| Trial, ms | Three runs | Goal | |
|---|---|---|---|
| A zone falls silent: the slowest save | 290; 267; 268 | 300 | Held. After one return a save took 923, untraced |
| One node falls silent, five times | 152 to 255 | 300 | Held |
| One is killed, six times | 63 to 177 | 50 | Missed. One save ended with its outcome unknown, untraced |
| Put p99 with no fault, one slow drive, and stalling drives | 10, 10, 11; 9, 11, 11; 8, 11, 12 | 1.25 times | Held in one run |
| Every process pauses: put p99; get p99 | 47 to 63; 19 to 55 | 51 to 55; 37 to 62 | Puts were over that in two runs. No election |
| The slowest get beside a paused follower | 83; 43; 19 | 25 | Held in one run. The p99 was 5 to 8 |
| A rolling restart: the slowest save | 522; 140; 206 | 100 | Missed |
