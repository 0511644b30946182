# A standby gave a value from before any rule an id of its own

**Who found it.** The round's second check of backups. The model of two sites found the twins (seed 3096).

**How it showed.** Once the value was kept, its source's id got 404 at the standby. And if a rule had come since its put, each `restore --overwrite` of a full backup left one more copy in the history.

**Cause.** Such a value is restored with no id, since a range that has had one counts as keeping versions.

**Fix.** It gets its id at once if the cluster's rules keep its key's versions, as the range then counts so anyway. Otherwise the replay that first keeps it puts it again with its id, and destroys the first copy.

**Tests.** `a_value_that_was_restored_before_any_rule_gets_its_source_s_id_once_it_is_kept` and `a_value_from_before_its_rule_is_there_once_however_often_it_is_restored`.

**Cost.** One more put of such a value, once. Under a rule that keeps versions, one scan before each.

**The fix had two regressions,** which a check of it found. A client's version with the same date and bytes was taken for the first copy, and destroyed. It must now pass `was_restored`.
And the id took a deleted original out of its history, so that the next put could drop it. A value now gets none if a kept version has it.
The tests are `a_restore_spares_a_client_s_version_that_has_the_date_and_bytes_of_a_saved_one` and `a_restore_leaves_a_deleted_value_from_before_any_rule_in_its_history`.

A value that was put under a rule had always been moved so. [One rule](restore-moves-a-kept-version.md) now serves both.

**Since then,** [a restore is a copy](../restore-as-a-copy.md), and this code has gone. Every row keeps its id: `a_value_from_before_any_rule_has_its_source_s_id_though_a_drill_has_replaced_it`.
