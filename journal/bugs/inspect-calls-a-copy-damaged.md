# `inspect` called a folder damaged that was only catching up

**Found by** a later check of the operator's tools.

**How it showed.** For a node that had stopped while it was receiving a replica, `inspect` said `DAMAGED`, and "the value is absent". That
reads as a reason to replace a good disk.

**The cause.** A copy brings keys first, and their values later. `inspect` counted each value that had not come as a fault.

**The fix.** It counts them apart, as `values_to_fetch`, and says `INCOMPLETE` if nothing else is wrong. It still fails, since the folder
doesn't have all that it lists.

**The cost.** None.

**Test.** `a_value_that_has_yet_to_be_fetched_is_no_damage`.
