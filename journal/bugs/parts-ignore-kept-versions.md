# Kept versions didn't count towards a part's size

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** A part had 20 MB, with `--part-size 5MB`.

**Cause.** The plan scanned without `versions`, and the parts with it.

**Fix.** Both use `Job::scan`. A part is cut only before a key, so that its versions stay together.

**Cost.** Planning lists the versions too. Where versions are kept, a backup of changes is cut anew each time.

**Test.** `kept_versions_count_towards_the_size_of_a_part`.
