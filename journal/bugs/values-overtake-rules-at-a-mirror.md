# Values overtake rules at a mirror

**Found by** the round's third check of the operator's tools.

**How it showed.** Beside a running mirror, `rule set P --history` was followed by a put. The source kept the old value, and the target didn't.

**Cause.** Passes come every 0.5 s, and the rules are copied beside them every 2 s.

**Fix.** Before a batch replaces anything, its process has read the source's rules since the old values left their keys there. A key waits if those keep more of its versions than the last that were copied.
Its pass then counts for no round, so that no delete overtakes it.

**What was not enough.** Reading the rules at the start of a pass, since a batch reads its keys' present values. And waiting for the whole rule: `--for` shortens a life, so it waits for a pass, and the two would wait for each other.
So the part that keeps more travels first, by [the same bridge](mirror-never-follows-a-lifted-expiry.md) that lifts an expiry.

**Cost.** About one more read of the source's rules for each pass. After a new history rule, the parts under it lag by up to 2 s more.
Nothing waits while the source's system range is down, or for a rule that the target refuses.

**Tests.** `a_value_waits_for_the_history_rule_that_was_set_before_it`, and the one after it. The first used to hold the rule back for 30 s, until the value had arrived. It now holds it for 3 s, in which the old code still fails.
