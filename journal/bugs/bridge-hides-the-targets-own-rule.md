# A waiting rule made a mirror destroy the target's own history

**Found by** the round's fourth check of the latest fixes.

**How it showed.** The target had its own `--all --for 30d`, and the source added `a/ --expire 365d`. That rightly waited. But from then on each sweep destroyed the newly kept versions under `a/`.

**Cause.** [The setting that bridges a wait](mirror-never-follows-a-lifted-expiry.md) was made from the wider rule, and counted as copied. It hid the target's own, so the versions passed for the source's.

**Fix.** No bridge is made beneath a history rule of the target's own. That rule goes on deciding until the wait ends.

**Test.** `a_rule_that_waits_leaves_the_target_s_own_wider_rule_in_force`.

**Cost.** None.
