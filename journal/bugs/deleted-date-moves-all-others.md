# A deleted value's date in the future had all new objects dated ahead

**Found by** reading, while [the same was mended for values that are still there](one-date-ahead-moves-all-others.md).

**How it showed.** A value that was dated ahead was deleted, and a node then restarted or copied a range. New objects got that date, and s5cmd passes over such.

**Cause.** A checkpoint and a copy had only the latest date of any deleted value, so that stood for every key.

**Fix.** They also have the dates that are ahead, by a checksum of the key. Only one that has passed stands for all keys.

**Rejected.** Dating new objects in the present, with a mark that no date of the next 15 minutes holds for them. That would cover a clock that is set back too. But their own
`Last-Modified` would never hold, so downloads that resume with it would fail for good.

**Cost.** Up to 18 KiB more in one row of the index, and in the first reply of a copy. The checksum of a deleted key's name stays there until its date has passed, even after a purge.

**Since then.** Past 1,024 such keys, or after a clock was set back, new objects were still dated ahead. Format 5 ends both with [a tombstone for each key](../stamps.md).

**Tests.** The stories `a_deleted_value_that_was_dated_ahead_moves_no_other_key_s_date` and `a_value_that_was_dated_ahead_moves_no_other_date_on_a_node_that_has_copied_its_range`; `a_copy_brings_every_deleted_date_though_only_some_fit_by_key`;
and `no_new_key_is_dated_ahead_after_the_clocks_are_set_back`.
