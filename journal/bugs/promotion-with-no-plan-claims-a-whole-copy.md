# A promotion called a copy whole, though `recover` had lost its plan

**Found by** the simulator: seed 1284 at a55196f2 failed with `torn copy`.

**How it showed.** A mirror's target lost two of three disks, and went through `recover`. `mirror --promote` then gave no warning, though the target had no state that its source had had.

**Cause.** The recovery had lost the copy's plan, and kept its lock. A lock with no plan was taken for that of a switch that had not ended, whose site has its own, whole state.

**Fix.** Such a promotion always warns. That is needless after a switch that was cut short, but nothing at the site tells the two apart.

**Test.** That seed passes there with the fix. Its draws have changed since, and no test of its own replaces it yet.
