# Points outlived a rollback of all folders

**Found by** the round's opening check of the manual's caveats, and of backups and the mirror.

**How it showed.** All folders were put back to cold copies. A scan of changes, `backup --since` and `mirror --once` then all succeeded, with 30 of 41 keys wrong.

**Cause.** A point is a stamp for each span, and stamps follow the time. The first write after the rollback leapt over the undone ones, so the point seemed merely recent.

**Fix.** A range refuses a stamp that it skipped, or is about to skip, as the whole cluster was stopped. Pongs say for how long some node has
always been running. A leader whose range has had no entry in that time puts its beginning into the entry, and the range stores the stamps that this entry skips (`types/skips.rs`, format 6).
A point from before the copy has no skipped stamp, and goes on. So does any exact point after a plain power cut.

**Rejected.**

- A new era at each full stop. It is the simplest, but every power cut would cost each mirror a comparison, and each standby a whole listing.
- Going by the leader's own start. An idle range would then get a skip in each rolling restart, and wide points would end with it.
- "A leader that has followed nobody". The first leader after a rollback may hand over before it has logged a stamp, and its successor has followed it.
- Passing on the time of the start. One slow clock would then shorten the skip. A length of time can only come out too short, which errs towards a 410.
- A span for each skip. It spares points after a merge, but `Stamps` is copied for each entry, and could no longer be `Copy`.

**A wrong guess.** At first every stamp of a point was tested against the skips. But a fitted point borrows its neighbours' stamps, so even a new one would have been refused. It now carries its greatest stamp, and only that is tested.

**A fix that failed.** The first also refused any stamp above the range's last. A cluster test then got a 410 with no fault, once. A follower answers reads without waiting for an entry that changes no key,
such as the one that a scan has had logged for its point. `a_follower_takes_a_point_that_is_ahead_of_it_by_an_entry_which_changes_nothing` shows that.

**Tests.** `rollbacks.rs` in the stories, seen to fail; `a_fitted_point_is_lost_to_a_skip_of_its_time_and_not_to_one_that_it_has_seen`.

**Cost.** Up to 77 bytes in each range's record, and a comparison for each batch of proposals. The fourth stop of all nodes since a point ends it.

**Not covered.** Copies from before format 6 notice no rollback. Nor is it noticed if some node ran throughout and an operator vouched for the old disks.
