# A prefix purge at a mirror's target leaves a moved value, and a scan still serves it

**Found by** the round's second check of the operator's tools.

**How it showed.** A file was moved from `inbox/` to `ada/`, and deleted. A listing of `inbox/` from before the move was open at the target. `purge --prefix ada/` said OK there, the value was still in a file, and the cursor served it.
A random run first showed this, probably with the cut of a killed mirror in place of the listing.

**Cause.** A copy gets a move as a delete and a put of another blob. So `Pins::keeping` (`storage/src/garbage/pins.rs`) sees no blob that has passed to another key, and spares a pin outside the prefix.

A copy by a batch between ranges did the same, once both keys were deleted.

**Fix.** A purge ends each scan that keeps any dead value, as it erases every free block. The marks that moves and replaced bases left for this are gone.

**Rejected.** To mark the values that an install replaces. The original of a copy is deleted by a plain delete, and nothing on its node knows of the copy.

**Test.** `the_purge_of_a_prefix_ends_a_scan_that_keeps_the_deleted_original_of_one_of_its_values`.

**Cost.** Another prefix's scan that lasts over 5 s gets 410 if one of its values has been replaced or deleted. Before, that took a delta, or a value that shares a block.
