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
From format 5 on, a voucher is a folder at an address.

**The price.** A change within 3.3 s of any node's start waits until then. With one node of three dead, a second that moves to another address leaves changes with 504 until the dead one is back or forgotten.
A copy of a folder that runs under the original's address too, on a network of its own, still counts as the original.

**Tests.** `stories/leases.rs`.
