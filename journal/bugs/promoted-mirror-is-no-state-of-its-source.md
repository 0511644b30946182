# A promoted target of a mirror had half of a batch, and documents with no name

**Found by** a review of release 0.6.0.

**How it showed.** Of ten mirrors that were killed beside batches and swaps, eight left documents with no name, and four a wrong sum.

**Cause.** Each part copied the latest values in its own time. There was no cut.

**Fix.** [A copy installs a whole cut](../copies.md).

**Test.** `a_target_that_is_promoted_beside_batches_and_swaps_has_every_name_and_the_right_sum`, and the drills of the fault test `mirror`.
