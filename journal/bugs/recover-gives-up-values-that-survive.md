# `recover` deleted keys whose values a survivor had

**Found by** the second check of the operator's tools.

**How it showed.** A node with a small disk had caught up on every key, and had no room for 34 of the values. `recover` kept its copy, and
removed those keys "since no copy of its value was left", while another survivor was up and had them all.

**Cause.** A copy counts as complete once it has every key. Forcing it gave up each missing value, on the assumption that peers had had time
to lend theirs. A full node never borrows. A full learner went the same way.

**Fix.** Before the range is refounded, every survivor is asked for each blob that is missing, those of the log's last entries included. A key
goes only if none has it. A value that finds no room stays missing: the survivor that has it keeps and lends it until the voters have it, as any
former member does. A node now also lends the blob of an entry that it has not applied, which an incomplete replica may be the last to have.

**Rejected.** Preferring the copy that lacks nothing: the full node may have the only log that has the last writes. Refusing for lack of room:
the range would then stay down until the disk was enlarged, though nothing need be lost.

**Cost.** The missing values cross the network once during `recover`, even if they can't be stored.

**Tests.** `a_value_that_the_kept_copy_has_no_room_for_stays_with_the_survivor_that_has_it`, and `a_value_that_a_full_learner_has_no_room_for_stays_with_the_survivor_that_has_it`.

The form of the case in which two nodes lose their journals was a race. If those had made no checkpoint since the puts, they lose the keys'
rows too, and then no survivor has the values. It now waits for a checkpoint.
