# Silent deaths

**The problem.** A machine that loses power sends no reset. Its peers counted it as down after 1.6 s without a pong, and saves waited that long. The goal is one second.

| Option | Against |
|---|---|
| Count a peer as down after 0.6 s | Being down fails every call to it, and restarts copies and scans. Each stall of a busy node would do that |
| Ping more often | It gains at most 0.2 s, and pings are most of what an idle cluster does |
| **Suspect early, and act only where a wrong guess is cheap** | Two more states: *quiet* and *overdue* |

A peer is quiet 0.3 s after a ping, unless anything at all has come from it. Requests then look elsewhere. Followers stand once it is overdue, which takes three times the longest recent
delay, of that peer or of their own ticks. The pre-vote makes both agree. A quiet peer that is seen to have been replaced counts as down at once. The Rust client's probe went from 0.8 to 0.6 s.

It waits for format 5, because before that a write whose leader is given up ends in doubt.

`bench/run.py --disk-gib 1 --rate 300 silent-deaths`: six nodes and the clients on four cores of a busy machine, one run each.

| Slowest, in ms | The client's put | Its get | A plain put through a live node | Failovers |
|---|---|---|---|---|
| Before | 1,538 | 1,527 | 1,446 | 31 |
| Requests too waited until a peer was overdue | 628 | 718 | 1,806 | 31 |
| **Now** | 672 | 617 | 572 | 30 |

We took the 1,806 ms to be a forwarder that had seen a delay during the first load, while the followers had not. That was not traced, but only elections need the patience.

On a quiet machine the client's slowest put took 623 ms, and a plain one 568. Through S3 with a stored access key (`silent-deaths-s3`) it took 899 ms, and a get 527. That is one run each, with three deaths.

**Flapping.** Placement counts a report after a gap of 2.5 s, or from a new process, unless the last said that the stop was clean. One failure must not count, or every
crashed node would stay idle for minutes. Shorter silences are left to the patience above.

**A busy machine.** The same load with no death, beside 40 spinning processes on the four cores, had a median put of 119 ms, and no failover.
