# A version beneath 32 others got 404 under an ETag that it had had

**Found by** a check of the promises of release 0.6.0.

**How it showed.** A value was undeleted twice, and 40 saves followed. By its middle ETag, a get had 404 and a copy 412. A destroy said 404, and left the value.

**Cause.** [The first fix](etag-between-two-undeletes.md) taught the match to know all of a value's ETags. But beyond the newest 32 versions a directory says where to
look, and that had only an item's first and last. No simulated history was so long, and the simulator's client asked only by first ids.

**Fix.** The directory files a version under what all its ETags share. It is in memory, so this holds for what 0.6.0 stored.
The walk before it is now a part of `step_keys`, which is small in the simulator.

**Cost.** Two hashes for each version, when a directory is made.

**Tests.** `a_version_beneath_many_others_is_read_and_destroyed_under_every_etag_that_it_has_had`, seen to fail. The simulator's client asks by any ETag that it has seen.
