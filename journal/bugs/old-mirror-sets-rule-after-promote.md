# An old mirror set a rule after `--promote`

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The request was held up on its link. 20 keys that were written after the switch expired.

**Cause.** Only values had tickets.

**Fix.** From format 6, a swap names its plan, which the node checks between its read of the table and its conditional write. `--promote` writes both tables again, and so fails a swap that has passed that check.

**A wrong guess.** That release 0.5.0 ignores the query. It refuses it, so at first a new mirror could copy no rule to an old target.

**Cost.** `--promote` needs the target's system range.

**Test.** `a_rule_that_was_held_up_does_not_reach_a_target_that_has_taken_over`.
