# A copy that had caught up stopped, as if it had gone back again

**Found by** the simulator (seed 3105655, `unprovoked exit`). Nothing was lost, and the next start mended it.

**Cause.** An old disk had caught up, and all nodes were killed before it had stored its epoch as settled. It then started alone, and settled with neither the time nor a peer's answer.
So its number stayed below its original's. After another kill it no longer asked, and a peer took its ping for that of a machine that had gone back.

**Fix.** In format 6 an epoch settles only once the node knows the time, or a peer has answered. Until then no peer could hear of it anyway.

**Not covered.** The same, if the one peer that has answered had not heard the original. That takes both kills within a second too.

**Test.** `a_copy_that_has_caught_up_is_not_outnumbered_by_its_original_after_two_kills`, seen to fail. The fix costs nothing.
