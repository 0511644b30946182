# A forgotten half of the nodes shows its metrics to a revoked key

**Found by** reading [an earlier fix](revoked-key-writes-beyond-a-cut.md). It is still open, and can't be fixed without giving up another promise.

**How it shows.** Three of six nodes are drained, cut off while they run, and forgotten. A key is revoked with 204, and still gets their metrics. It gets no value,
since only nodes without replicas can be forgotten.

**Cause.** Those three are half of the vouchers, so they renew each other's leases.

**Why no fix is possible.** Compare three histories, which differ only beyond the cut.

| History | The three that are cut off | The others |
|---|---|---|
| The others have died | Must take stored keys, so that the outage can be watched | |
| The three have died, and are forgotten | | Must be able to revoke a key |
| The three are cut off, and are forgotten | See just what they do in the first | See just what they do in the second |

So in the third the three take the key and the others revoke it. Only the operator knows the difference, which is why a node must be stopped before it is forgotten.

| Option | Why not |
|---|---|
| A larger share of vouchers | Any share can be forgotten |
| A half vouches only if one of its nodes has a replica | It would pass the case. But a node that is drained after the cut still has its replicas, and doesn't know that they were rebuilt |
| Metrics for stored keys only while some range answers | Monitoring with such a key would go blind in every outage |
| No revocation until the forgotten nodes have answered | After a real loss of half of the nodes, no key could ever be revoked |

**Test.** The case `forgotten-half-serves-revoked-key`, which is expected to fail.

**Since then** this has been [checked, and is a limit](../limits.md) in the manual. Its case is gone.
