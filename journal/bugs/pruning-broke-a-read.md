# A second completion's cleanup broke a read of the first

**Found by** the round's opening check of the leads.

**How it showed.** Two completions of one upload overlapped, with different parts. A steady reader of the first was broken off after 25 MB.

**Cause.** The runs that the current manifest left out were deleted at once, as if no manifest could have named them.

**Fix.** They wait as a replaced value does: for 10 s, and then for the keep-alives that exist by then.

**Rejected.** Skipping a key while any keep-alive covers it: one that is always being read would never be pruned. Storing the readers in the record, as
for a replaced value: they would later be taken for the last readers of the current one.

**Cost.** Such parts stay 10 s longer. The wait is kept in memory, and begins again after a restart.

**Test.** `a_reader_keeps_the_parts_that_a_second_completion_left_out`.
