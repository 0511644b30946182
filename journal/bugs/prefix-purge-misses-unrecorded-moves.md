# `purge --prefix` said OK, and left the old name of a value whose move had no record

**Found by** reading, and by a test of real nodes that had moved values before their upgrade.

**Cause.** The purge found old names only by the records of moves, and took their absence for proof.

**Fix.** Where a record may be missing, it erases all names that were left until then. [The records of moves](../records-of-moves.md#a-purge-without-the-records) has the options.

**Tests.** `the_purge_of_a_prefix_erases_the_old_name_of_a_value_that_was_moved_before_format_7`, `the_purge_of_a_prefix_erases_an_old_name_whose_kept_versions_have_outlasted_changes_keep`,
`a_purge_erases_a_value_s_first_name_though_a_recovery_has_lost_the_record_of_its_next_move`, `a_purge_erases_the_old_name_in_a_receipt_though_a_short_index_has_dropped_the_record_of_its_move`,
`the_purge_of_a_prefix_at_a_copy_removes_a_bound_that_a_moved_value_s_old_name_began_with`.
