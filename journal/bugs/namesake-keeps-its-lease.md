# A second process under one name kept its lease past a change

**Found by** seeds 19298, 50832 and 52169 on `a7e1cbdf`.

**How it showed.** A second machine takes n0's name while n0 runs, and reads the list of buckets. `DeleteBucket` gets 204, and the other process stores a put in that bucket 56 ms later.
In the other seeds it still sees the bucket, and serves a revoked key.

**Cause.** Processes hold leases, but a change counted names.

1. It skipped the wait for leases once every name had reported the new copy. Only one process answers under a name, and a node that has just joined is not asked at all.
2. Found by reading, and then shown: a name that runs on both sides of a cut counted for both. n1 and the old n0 renewed their leases as two of three, for as long as
   the cut lasted, while the new n0 and n2 settled a revocation as two of three.

**Options for the first.**

| Option | Verdict |
|---|---|
| Always wait out the lease | Each `DeleteBucket` would take over 3 s |
| A holder registers in the system range | It couldn't get a lease while that range is down |
| Those who give a lease remember who asked | Chosen. It stores nothing, and needs no format |

**Fix.** A lease comes only from calls, and each call's id names its process. So each report lists the processes that have called within a lease's time, and a change
waits unless all of them have the copy too. A process that has just started can't know who called its predecessor, and lists an id that nobody has.

**Options for the second.** A voucher must be something that no two processes have at once.

| A voucher is | Verdict |
|---|---|
| A folder at an address | The first fix, and wrong. A copy of the folder may run at the same address on another network. In a story, n1 and the original then took a revoked key for as long as the cut lasted |
| A process | Safe. But with one node of three dead, a mere restart of a second would stop all revocations |
| An epoch | Chosen, from format 5 on. Only a process that locks its predecessor's witness goes on in its epoch, and that proves that the predecessor has ended |

A node that finds another epoch listed under its name asks all members for theirs, and changes the list in the usual two steps.

We first asserted that a process has one epoch. But a node opens again within its process after damage to its index, and the task that hands it its leases then panicked.

**The price.** A change within 3.3 s of any node's start waits until then. If half of the nodes reboot or are down at once, changes take effect but get 504, until every node is back or forgotten.
No rule can spare that: the nodes that are up can't tell it from a cut with the earlier processes beyond it.

**Tests.** `stories/leases.rs`.
