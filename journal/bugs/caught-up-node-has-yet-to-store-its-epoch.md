# A node that has just mended its index may pass for an old copy

**Found by** the simulator (seed 3108038, `not healthy`). Each node's index was damaged in turn, after a passing `verify`, and then all lost power. Two had gaps, and the system range waited for `recover`.

**Cause.** The damage brought back an outdated row of the node's settled epoch. Once it had caught up, one tick forgot its lost batches, and `verify` made that durable. Only the next tick would have stored its present epoch.
After the power cut it asked about the outdated one, and a peer proved it old.

**Fix.** `gaps::tick` forgets the lost batches first, so that one checkpoint has both.

**No test.** Five stories lost or reverted those rows and cut the power after `verify`, and none hit that tick. In the seed, the last gap closed while `verify` ran. So the cause is read from its trace and the code.
