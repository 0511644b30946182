# A waiting `mirror --resume` undid a later `--promote`

**Found by** a check of the operator's tools under faults, in release 0.5.0.

**How it showed.** It waited for its lost source. When that came back, it replaced 20 saves that were made after the switch, and deleted 20 new keys.

**Cause.** The option held for whatever promotion the command found when it reached both sites.

**Fix.** It holds only for the plan that the target had when the command began. The plan also notes a `--resume` that ran without `--once`, and no such command undoes a promotion again. So a supervisor's restart can't.

**Test.** `resume_undoes_no_promotion_that_comes_after_it_was_first_given`.
