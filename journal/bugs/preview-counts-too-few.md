# The preview of `recover` miscounted a restarted survivor's keys

**Found by** trying the command as an operator would. `recover` itself kept every key.

**The causes.** There were two. The preview showed the count of the applied entries, but a recovery applies the whole log, and a replica that has restarted knows less of it to be committed.
And a split gives each half an estimate, which a walk corrects. A replica that waited for its members was never walked: it showed 5 keys for 3.

**The fix.** The count takes in the puts and deletes of the log, with their conditions. Any complete replica is walked.

**Tests.** The two stories that begin with `the_preview_counts`, in `crates/sim/tests/stories/forced.rs`.
