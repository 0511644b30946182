# A leader that was new, or had restarted, dated a put before the key's last value

**Found by** our own reading of [the fix for puts after a delete](dates-miss-a-put-after-a-delete.md). A later check of the core showed it
with no delete, for a key whose record had left the page cache.

**How it showed.** A value was put with a clock 50 s fast, read, and deleted. After a restart of all nodes, or on a leader that had got the range
as a copy, the next put was dated earlier. The `Last-Modified` that was read then held for it, so a conditional put could overwrite it. Two
more orders of events did the same: a clock that was set back 20 s after the delete, and a put that reached a new leader before it had
applied its predecessor's last write.

**Cause.** A leader knew a key's earlier dates only from its index, and from a table in memory that simply forgot.

**Fix.** No date is forgotten, only kept for more keys (`node/env/past_dates.rs`).

- A date that leaves the table raises a floor for all keys. That is in the past, unless the clock goes back.
- Each checkpoint saves the latest date that the node has seen, and a copy of a range brings its source's. That date then stands for every key
  of the node, or of the range, which counts as just deleted for 15 s.
- A new leader also looks at the entries of earlier terms that it has yet to apply.
- Until the date that the last checkpoint saved has passed, a put waits for its key's record, if that is only on the disk.

Only leaders use all this, and an earlier release ignores the row and the field. So it needs no format.

**Rejected.** One floor for each range in place of the table. A lock that is taken and dropped twice in a second would put the floor in the
future. Every other new key of the range would then either share that second, which spoils its own `Last-Modified` for good, or be dated
in the next, which runs away by a second for each such lock. So dates that have yet to pass must be kept by key. A row in the index for
each deleted key would take room just when a delete has to free it.

**Wrong guesses.** A put first waited for its record only while some date was over 2 s ahead, which missed the last two seconds of such a date. The
first story of a new leader passed without the fix, since its put went to the dead leader, and so waited for the next term anyway.

**Cost.** For 15 s after a start or a copy, a new object has the margin of one that replaced another. After a clock is set back by under
15 minutes, new objects can be dated ahead until it has caught up. Each applied put costs one more comparison. For up to a second after a
checkpoint begins, a put of a key that is not cached reads its record before it is proposed, and not meanwhile.

**Since then.** Only a deleted value's date [stands for other keys](one-date-ahead-moves-all-others.md).

**Tests.** The stories `the_date_of_a_deleted_value_outlives_a_restart_of_every_node`, `the_margin_after_a_delete_outlives_a_restart_of_every_node`,
`a_copy_of_a_range_brings_the_date_of_a_deleted_value`, `a_clock_that_is_set_back_dates_no_put_before_a_deleted_value` and
`a_new_leader_dates_a_put_after_one_that_it_has_yet_to_apply`; and `a_checkpointed_date_counts_until_its_second_has_passed`.
