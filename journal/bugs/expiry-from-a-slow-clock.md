# A value expired at once, because the node that took it had a slow clock

It was in no release.

**What happened.** One of three nodes restarted with its clock a day slow. Of 411 puts with `Oncekv-Expires: 1h` that it took, 24 were deleted within 10 s.

**Why.** The front end added the hour to its own clock, which is corrected only once the node has compared it with its peers'. A rule's start was read from the same clock.

**The fix.** The leader fixes the deadline as it proposes the put. A leader has heard from a majority. If it knows only two clocks, it takes the later, and so it does for
the dates in a range that has rules. A rule starts at a date that the system range's leader gave.

**The test** is `nothing_expires_early_for_having_been_written_while_one_of_two_clocks_was_slow`.
