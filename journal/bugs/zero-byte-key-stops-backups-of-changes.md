# A key with a zero byte stopped backups of changes

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** If a part began at `c\0d`, and `c` had kept versions, each backup of changes in parts failed.

**Cause.** The versions of `c` lie after `c\0d`. A node counts them towards a page's `limit`, and then drops them as outside the span. The backup took `limit` for an exact count.

**Fix.** `Pages` counts the entries that come, and follows the cursor until it has enough. Never to cut a part there would not have helped the chains that have such a bound already.

**Cost.** A further request for each short page.

**Test.** `a_part_of_changes_may_begin_between_a_key_and_its_versions`.
