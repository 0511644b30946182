# A scan of versions listed a folder beyond its prefix

**Found by** the round's last check of the core's fixes, in 8 of 300 random scans of names with zero bytes.

**How it showed.** `prefix=p%00%00&delimiter=/&versions=true` gave the folder `p\0//`.

**Cause.** Such a scan is widened to take in its keys' histories. The front end dropped the keys that this let in, but no folders.

**Fix.** It drops a folder that begins at or after the span's end.

**Not covered.** With an `end` that has a zero byte and lies inside a folder, that folder can still be listed for keys beyond the end. This is by reading.

**Test.** `a_bound_with_a_zero_byte_gives_the_versions_of_just_its_own_keys`, seen to fail.
