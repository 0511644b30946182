# A preview of `recover` missed a range that the status took for a fresh split

**Found by** seed 3400515 on `8f77300e`'s simulator, as `second recovery`.

**Cause.** The only copy of a range was from before a split. Forcing its lower half made the route narrower, and its node was killed just then. For 3 s placement takes such a gap for the other half of a
fresh split, so the status was only `Degraded`. The preview then didn't look at all.

**Fix.** It always asks the ranges. On a healthy cluster that costs one entry in each.
