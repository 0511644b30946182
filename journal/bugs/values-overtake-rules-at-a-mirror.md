# Values overtake rules at a mirror

**Found by** the round's third check of the operator's tools.

**How it showed.** Beside a running mirror, `rule set P --history` was followed by a put. The source kept the old value, and the target didn't.

**Cause.** Passes come every 0.5 s, and the rules are copied beside them every 2 s.

**Fix.** None yet. We worked out two, and built neither:

- Reading the rules at the start of a pass is not enough, since a batch reads its keys' present values, which may be later.
- So each batch would have to wait for a later read of the source's rules, except while either system range is down. But a rule that may shorten a life waits for a whole pass (`has_own_data`), and the two would wait for each other. The part of a rule that keeps more would have to travel first.

**Cost.** None.

**Tests.** `a_value_waits_for_the_history_rule_that_was_set_before_it` is expected to fail.
