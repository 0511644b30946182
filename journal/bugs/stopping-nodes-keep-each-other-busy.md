# Nodes that stopped together could miss their last checkpoints

**Found by** a story of [brief keys](../brief-keys.md), in which a node remembered a write across a clean stop. No release had the bug, and no answer was wrong.

**Cause.** A member keeps a question about a route open for a tick while the range's leader is [silent or down](../silent-deaths.md). A stop waits until no call is open. Once the leader had ended,
the two other nodes asked each other at every tick, so one call was always open. They ended after 5 s with no checkpoint, and replayed their logs at the next start. We inferred this from the stops' times.

**Fix.** A node that is stopping answers at once.

**Test.** `a_resend_whose_first_attempt_is_forgotten_has_an_unknown_outcome_and_does_not_apply`.
