# A leader panicked when a round of ageing fell due beside a prefix delete

**Found by** the simulator, in about one seed of 1,000 on `227b165`, such as 999 and 3783. No release had it. The 300 seeds of CI passed.

**How it showed.** The node panicked with "the log holds it".

**The cause.** Since `d74d75c` a round first looks for a step of ageing among the unapplied entries, up to the last. The last may have been proposed
in the same turn, as a prefix delete's step is. Such an entry is in Raft's own buffer until the turn ends, and `Group::unapplied` didn't look there.

**The fix.** It does, so it now holds for every index up to `Group::last`. Two other callers pass that index too, and were safe only by when they ran.

**Wrong guesses.** Two stories with puts and deletes passed without the fix: those are proposed after the tasks have run.

**The cost.** None.

**Test.** `a_round_may_fall_due_in_the_turn_that_proposes_a_prefix_s_step`.
