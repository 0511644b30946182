# On saturated disks, saves waited for seconds, and failed

**Found by** `bench/run.py documents`, on the reference disks, in some runs. The median put got quicker, 40 ms for 190, and the p99 was 2 to 3 s for 0.3.
Some puts got 429 for all of their 10 s. Release 0.6.0 did so too.

**How it was traced.** We read each node's metrics once a second, and made faults on 0.6.0.

| Fault | What followed |
|---|---|
| A disk stalls for 1 to 3 s | Its node leads nothing, and [stays behind](stalled-node-stays-behind-on-saturated-disks.md). No put is refused or slow |
| A node is stopped for 0.3 to 0.5 s | Hand-overs, and nothing that lasts |
| A node is stopped for 0.8 s | One leader, not always that one, refuses 100 to 250 puts a second for as long as the load lasts, though its writes wait under 50 ms |
| The same, 30 s later | Puts of over 1 MiB take 3 s, and a third of the clients wait for one. Other leaders refuse those after 3 s, and saves fail |

**Causes.** There were two, and the first set off the second.

1. The Rust client leaves a node that is silent for 0.6 s. A leader took those leavers for impatient callers, and cut its line to 250 ms, or 125 ms for a busy range.
   It kept that "for as long as the overload lasts", and a fixed crowd's overload never ends.
2. With so short a line, one large put is most of what waits. So large puts counted as [hungry](../rations.md), and got only what small ones left. But each client comes to a large put in
   the end. They gathered there, and the few that were left filled the disks with small ones.

**Fix.** Leavers count only if more follow half a second after the first, and what they have shown wears off after 10 s (`node/scheduler/patience.rs`). A refusal is forgotten after 2 s.
A tenant's large writes are not held while they have had less than a third of its bytes. Documents' are an eighth.

**Result.** These ran in turn on a quiet machine of 32 cores, three times each, for 45 s (`autosave` for 10). The fixed build also has both fixes that had been undone. Neither build had LTO.
In the second case the disks have 2 GiB, and each node is stopped once for 0.8 s.

| | Build | Failed saves | MB/s | Put p99, ms |
|---|---|---|---|---|
| `documents` | 0.6.0 | 15, 0, 51 | 99.1, 102.7, 95.7 | 1,161, 301, 2,988 |
| | Fixed | 0, 0, 0 | 102.2, 102.3, 102.5 | 404, 302, 301 |
| With pauses | 0.6.0 | 0, 12, 0 | 99.6, 95.8, 99.6 | 579, 1,485, 605 |
| | Fixed | 0, 0, 0 | 98.9, 99.1, 99.1 | 613, 588, 531 |
| `autosave` | 0.6.0 | 0, 0, 0 | 569, 647, 590 | 18, 17, 16 |
| | Fixed | 0, 0, 0 | 646, 536, 720 | 15, 17, 15 |

So 0.6.0 also fails with no fault that we made. Which cause began it there was not traced. The second needs only a moment in which a large put is most of a line.

**Cost.** A leader learns of impatient callers half a second later, and in a long surge it tries a longer line again. Over a minute of twice the disks' speed, with callers
that leave after 0.8 s, 98.7 saves of 100 a second succeeded in the simulator, against 99.0. Beside a flood of its own large writes, a tenant's small ones get at most two thirds of the disks.

With many tenants, the crowd also [gathered behind the busiest](crowd-gathers-behind-the-busiest-tenant.md).

**Wrong guess.** That the node which led nothing held the others up. It only showed that there had been a hiccup. Two fixes were undone on that suspicion.

**Tests.** The three stories with a `fixed_crowd`, in `overload.rs`. Two fail without the first fix, and the third without the second.
