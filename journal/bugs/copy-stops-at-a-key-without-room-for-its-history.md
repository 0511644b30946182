# A key without room for its history stopped a whole copy

**Found by** reading, and by a check of the new copies from outside, before any release.

**How it showed.** With no rule at all, the target had a range that ended between two keys that begin with `user` and a zero byte. The source then took a put of `user`. The mirror sealed no round again, for any key, and a restore tried for ever.

**Cause.** A staged row lies in its key's history, and that lay in the next range.

**Fix.** Such a value is staged under a padded key, which is always in its key's range. For a kept version, the leader has placement merge the ranges. See [staged rows](../staged-rows.md#wrong-guesses).

**Tests.** `a_value_is_staged_though_its_range_ends_between_keys_that_go_on_from_it_with_a_zero_byte`, `ranges_that_end_between_a_key_and_its_history_merge_to_take_its_kept_versions`.
