# A restore took a kept version out of its history

**Who found it.** The check of the fixes to standbys, and the model of two sites (seed 3101).

**How it showed.** A key was deleted, restored and put again, under `--every` or no rule. The version that the delete had kept was then gone. A mirror's target with such a rule lost it too, though its source kept all.

**Cause.** A restore puts each value under its old id, and one id names one version. So the put erased the kept one.

**Fix.** A value whose id a kept version has is restored as a copy (`backup/ids.rs`). The copy's id is a digest of the first, so a repeated restore replaces the copy and adds none.
Only a standby that is given a new backup still moves a version, if all above it were restored: its source has brought that one back.

**The fix had two regressions,** which the round's fourth check found. A chain displaced a value to put versions beneath it, and a later archive took that for a kept version, and made a copy. A restore now remembers what it has displaced, and moves that.
And a standby that had expired or deleted a value, and got a copy, let the original stand for its source's later kept version. That one's `for` had begun too soon. The replay now writes the version again in the copy's place.
That first took a copy that the source had made for the standby's own, which `a_standby_takes_its_source_s_copy_of_a_version_for_a_value_like_any_other` shows.
The tests are `a_chain_puts_versions_beneath_a_mirrored_value_and_leaves_that_there_once` and `a_version_that_a_standby_had_kept_too_soon_is_kept_anew_once_its_source_replaces_it`.

**Not done.** The node could mark such a value, and keep it at any later write. But under no rule a write says nothing of histories, and catch-up and the count of room go by what it says.
So the restore looks first. A client may have the value kept just after that, so a put under a current value's id is conditional on that value. If it fails, a copy follows, or for a large value the command fails.

**Cost.** One scan before each value with an id, if the cluster has ever kept a version. An S3 ETag that is made from the id is new for the copy.

**Checks that changed.** Three tests expected the moved version, and now expect it in its place. A new one moves it as release 0.5.0 did, and has the old result.
The model excused any kept version that had been current at a mirror's source. It now excuses only one that a client has brought back by destroying the newest, which takes it out of the source's history too.

**Tests.** `a_restore_leaves_a_version_in_its_history_though_a_client_has_it_kept_just_before_the_put`, `a_restore_leaves_a_deleted_version_in_its_history`, `repeated_restores_add_one_copy_of_a_kept_version_and_leave_that_where_it_is` and `a_mirror_spares_a_kept_version_whose_value_a_restore_has_brought_back_at_the_source`.

**Since then,** [a restore is a copy](../restore-as-a-copy.md), and this code has gone. Among other keys, a value is put as a client would put it. A standby takes no writes: `a_standby_keeps_a_value_for_its_source_s_time_though_a_drill_has_deleted_it_before`.
