# One key stopped its range's expiry

**Found by** the round's opening check of rules and expiry, on 0.5.0.

**How it showed.** 50 of 50 keys outlived their time, beside one whose delete was refused.

**Cause.** A delete that failed stayed first on the agenda, and `Agenda::step` read the range's changes only after a step with no failure.
A delete that waited for a locked key also held up all of the node's ranges for 3 s.

**Fix.** A key that fails is put off by 5 s, or left to the next walk if that comes sooner, and the step reads on. A locked key is put off at once.

**Test.** The story `a_locked_key_that_is_due_keeps_no_other_key_from_expiring`. The first cases failed through
[a range's bound](range-ends-just-after-a-key.md), whose fix hides this one from them. Their split no longer happens, so the case now has the range end between two keys that go on from the stuck one with a zero byte.

**Cost.** None.
