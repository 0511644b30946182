# During an upgrade, `recover` says that access is held, and it isn't

**Found by** the round's check of the fixes to `recover`.

**How it showed.** With a node of 0.7.0 in the cluster, the command said that access keys were held until `oncekv rule confirm`. An application's key got 200 on every node.

**Cause.** Release 0.7.0 drops the hold, and the command didn't look at the format.

**Fix.** Before format 8 it says that a revoked key may work at once.

**Test.** By hand, beside release 0.7.0.

**Cost.** None.
