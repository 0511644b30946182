# A backup of a standby could have half of a restore

**Found by** reading the fix for [a mirror's target](mirror-of-a-mirror-is-torn.md), before its release.

**How it showed.** A backup or a mirror of a standby had some keys of one restore, and some of the next. So had one of a mirror's target, if its prefix or its access key differed from the mirror's, or it was a backup in one part.

**Cause.** A copy installs a round range by range. Each reader found the copies and read their notes by itself, and each missed some. A standby's install left no note at all.

**Fix.** The cluster answers one question, for any prefix that the caller may read: which seals have the copies installed that share keys with it (`GET /v1/copy/seals`). A cut counts only if that is the same
before and after. A restore notes its install in the plan. Each promotion raises a number in the answer, so a restore that locks, installs and unlocks between the two shows too.
The serial of the rules would have done that, but rules that change all the time would then stall a distant mirror.

**Test.** `neither_a_backup_nor_a_mirror_gets_a_cut_of_a_standby_that_has_installed_half_of_a_restore`, `a_backup_with_a_key_for_one_folder_of_a_copy_waits_for_that_copy_s_install`, and a reader beside the simulator's standby.
