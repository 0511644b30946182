# A full flash ended readers' points, though the drives were nearly empty

**Found by** a soak, and traced by the round's opening records of requests. Points 0.1 s old got 410, with the fullest node 16% full.

**Cause.** Values that come faster than the drives take them fill the flash up to the index's reserve, so the index is short now and then. Every leader of that node's ranges then gave up its tombstones.

**Fix.** A node says when its shortage is passing. Puts still wait, but no tombstone goes. That is so while its drives have the room and have taken something within 10 s, and the node then doesn't count as full either.
That alone still lost a point: a peer's index was short for 0.8 s, with no value left on its flash. So a shortage is also passing for its first 1.5 s, until a first merge has ended, and while replaced tables alone cause it.

**Cost.** A leader of release 0.7.0 ignores that.

**Test.** `a_flash_that_waits_for_its_drive_ends_neither_readers_points_nor_the_wait_for_its_node`.
