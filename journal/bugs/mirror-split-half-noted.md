# A failure in the middle of a part's split made false conflicts

**How it showed.** The fault scenario `mirror` ended with 17 keys that the source had deleted and the target kept, as conflicts.

**Cause.** A split writes two notes. If the second failed, its span had no point of the source, and so could not tell a delete from a write that `recover` had lost.

**The fix.** The first note carries the second, and whoever fills the gap begins from that. No part splits while there is a gap.

**Test.** `a_split_that_has_noted_only_its_lower_half_makes_no_conflicts`.
