# `purge` left a deleted key's name as the scrub's bookmark

**Found by** the round's opening check of storage.

**How it showed.** `purge` said OK and listed no bounds, and a table of the index had a deleted key's whole name.

**Cause.** Each checkpoint stores the key at which the scrub goes on, the purge's own checkpoint too. That key can be deleted while the scrub rests.

**Fix.** Before that checkpoint, the bookmark moves on to the next key that exists. The scrub loses no progress.

**Cost.** One look-up in the index for each purge.

**Test.** `the_scrub_keeps_no_deleted_name`.
