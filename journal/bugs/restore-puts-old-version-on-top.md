# A restore put a destroyed version on top of later ones

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The history 3, 2 became 2, 1, marker, 3.

**Cause.** A replay looked in the cluster only for its own archive's kept versions, and not for the current value or a later archive's versions.

**Fix.** It adds none if the cluster's newest version that the backup knows is a later one.

**Rejected.** Comparing dates. A source that has restored an old value has a history whose dates go back.

**Test.** `no_version_is_restored_on_top_of_a_later_one`.
