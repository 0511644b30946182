# On full file systems, the status hid a key that could not be read

**Found by** the round's opening check of the manual's caveats. Reads got 503 under `DEGRADED`.

**Cause.** A leader counts a value as unreadable once its repair has asked every member in vain. With no room, it asked nobody.

**Fix.** A leader asks all the same, and stores nothing. It rests for a second after each chunk that it has fetched so.

**Test.** `the_status_counts_a_value_with_no_intact_copy_though_the_file_systems_are_full`, seen to fail.

**Cost.** A full leader that lacks values fetches up to one chunk a second for nothing.
