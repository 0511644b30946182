# A copied page of long rows left no room for a checkpoint

**Found by** seed 23 of `a_small_disk_among_larger_ones_holds_all_that_was_accepted`, once copies had windows and so took another course.

**How it showed.** A small disk was being refilled, and was nearly full. Its next checkpoint failed for lack of room.

**Cause.** A copy took items in steps that end by their size, and looked at the index's room before each. But it took a page of other rows in one step, at 512 bytes a row. That page had 87 records of moves, between keys of 1,000 bytes.

**Fix.** Such a page is taken in steps too.

**Cost.** None that was measured.

**Test.** That one, which failed without the fix.
