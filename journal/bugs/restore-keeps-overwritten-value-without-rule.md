# A restore kept the values that it overwrote, though no rule said so

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** 20 outlived a purge.

**Cause.** Any put with an id kept the old value, since a replay needs that.

**Fix.** From format 6, a restore's put says `by-rule:` before its id, unless the old value is one of the backup's versions. A replay first deletes any other value as the rule says.

**Rejected.** Changing what a bare id means. The command of 0.5.0 would then restore no kept version.

**Test.** `without_a_rule_a_restore_keeps_nothing_of_the_values_that_it_overwrites`.
