# A promotion called a copy whole, though `recover` had lost its plan

**Found by** the simulator: seed 1284 at a55196f2 failed with `torn copy`.

**How it showed.** A mirror's target lost two of three disks, and went through `recover`. `mirror --promote` then gave no warning, though the target had no state that its source had had.

**Cause.** The recovery had lost the copy's plan, and kept its lock. A lock with no plan was taken for that of a switch that had not ended, whose site has its own, whole state.

Reading found a second way: the recovery brings back the plan of an earlier promotion, whose verdict was then repeated.

**Fix.** At first, a promotion with no plan always warned, also after a switch that was cut short. Now a switch notes in its lock the eras of the site's notes, and a promotion
trusts that lock, or an earlier promotion's plan, only while the notes have those eras. A mere flag would not do: `recover` may bring it back too, after the site has become a copy.

**Tests.** `a_promotion_says_so_if_recover_has_taken_the_target_s_plan`, `the_promotion_of_a_source_that_a_switch_has_locked_warns_after_a_recover` and
`a_switch_that_is_given_up_leaves_the_source_locked_until_it_is_promoted`.
