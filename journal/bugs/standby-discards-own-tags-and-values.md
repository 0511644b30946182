# `restore --standby` discarded tags and values that only its site had

**Found by** the round's opening check of copies.

**How it showed.** With no `--overwrite` it exited 0, named nothing, and dropped tags that a client had set after a promotion. It also dropped a file from a tar archive that had the same date as the backup's.

**Cause.** An equal id, or an equal given date, was taken for an equal value. Tagging keeps the id, and a reproducible build gives all files one date.

**Fix.** Only an equal version proves it. With an equal id or date, the bytes and attributes are compared with the archive's. That reads the archives once more for each 200,000 such keys.

**Test.** `a_standby_s_restore_names_tags_that_only_it_has_and_another_value_with_the_same_date`, seen to fail.
