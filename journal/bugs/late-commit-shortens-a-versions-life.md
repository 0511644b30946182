# A write that committed late shortened the life of the version that it replaced

**Found by.** Seed 2100725 of `b1958a91`, as `expired early`.

**How it showed.** Under `--for 8s`, a value was still current at 27.9 s, and its kept version was gone at 35.3 s.

**Cause.** `for` counts from the time in the log entry that replaced the value. That entry had 23.4 s, and took over four seconds to commit, on slow links.
If a range has no majority for longer than `for`, and such an entry then commits, the version goes at once.

**Fix.** A leader that keeps a version over a second after its write's time proposes `NoteDelays` in the same turn. So the note reaches the others with the news of the commit, and one that has not had that news sees the delay itself.
A range stores up to four such times, and joins the two nearest if it gets more. The sweep adds its delay to each version that was replaced in one. The leader also remembers what it has seen, and notes that again if a split or a freeze took the first note.

**Not done.** Replicas could each remember what they applied late, with no new entry. But a follower that catches up applies everything late, and a restart forgets.
One delay for a whole range would have put off all its later versions by the longest outage that it has ever had.

**Cost.** A command and a stored field of format 6, and one look at the clock for each write that keeps a version. While commits take over a second, one more entry a second.
A leader that starts can't tell when its last entries committed, so their versions count from then. A scan's `replaced` still has the write's time.

**Test.** `a_version_is_kept_for_its_time_though_the_write_that_replaced_it_committed_late`.

**What that left open.** The note is lost if its leader can't propose it, in a transfer or a freeze, or if a split passes it, and that node never leads the range again.
No test shows it. A story that stops the leader 0 to 1 s before the late commit kept the version in all of 120 runs. Splits and freezes were not tried.

The round's last check then showed it on real processes, in 8 of 60 runs. Both followers are paused for 18 s under `--for 8s`, and the version goes 1 s after they resume. Each failure whose leader was recorded had a new one.
Only a leader notes a delay, so the old one probably commits the entry and loses its term. That was not traced.

**The cause of that.** A follower can learn of the commit, apply the write, and be elected without the note, which is a later entry. One run lost 15 of 39 versions.

**The second fix,** from format 7 on, is the one that was not done above. Each replica notes how late it applied, in `Stamps::own_delays`. Nobody applies before the commit, so each figure is safe, and they need not agree.
A restart doesn't forget, since checkpoints have the field, and a replay notes again. Splits, merges and copies carry it too.

A replay comes before any peer's clock is heard, and a slow clock would find nothing late. So a replica that has not seen most clocks notes the writes with no figure, and [gives them one](fast-clocks-at-a-start-keep-later-versions.md) when it has.

**Its cost.** A replica that lagged or restarted, and then leads, keeps the versions that it applied late for longer, by up to its absence and 30 s.

**Its tests.** `a_version_is_kept_for_its_time_though_its_leader_dies_just_after_a_late_commit` and `a_late_commit_still_counts_after_all_machines_have_rebooted_with_slow_clocks`.
