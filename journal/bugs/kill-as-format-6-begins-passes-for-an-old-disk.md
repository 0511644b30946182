# A node that was killed as format 6 began took its disk for an old copy

**Found by** the simulator (seed 2111712, `pieces kept`). Another node's disk really was old, so two of three had gaps, and a range waited for good.

**Cause.** The node had rebooted in format 5, and still lacked an entry. Format 6 gave its epoch a number, and with that stored the epochs before it as open. After a kill it asked about those again.
A peer that had yet to hear the number answered only that it knew a later epoch. That was the asker's present one.

**Fix.** Open epochs are stored only when an epoch settles in format 6. One that settled earlier is treated as format 5 treats it.

**Wrong guesses.** The first note blamed a `node vouch`. The first two stories passed without the fix, since one gap stops nothing, and closes as the node catches up.

**Test.** `a_node_that_is_killed_as_format_6_begins_is_not_taken_for_an_old_copy`, seen to fail. The fix costs nothing.

**The seed didn't replay.** Several requests waited on one `watch` for the node's format, and Tokio wakes those in an order that no seed decides. They now wait in turn (`gate/outlook.rs`).
Each log level seemed to give another course, but that was chance.
