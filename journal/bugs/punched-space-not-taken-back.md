# Space that was given back was not taken back under load

**Found by** a trial at 1.5 TB. An idle node retired 1,040 files. Ten minutes of load then revived none, and made 170 new ones.

**Cause.** A retired segment was revived only once nothing waited to be punched. Overwrites keep making holes in retired segments, so that queue never drained.

**Fix.** A segment is revived whatever waits, unless a job is at work on that very one. Its own holes leave the queue.

**Test.** `space_that_was_given_back_is_taken_back_before_new_files_are_made`. Without the fix, 77 files become 93.

**What stays open.** The goal was under 1.05 bytes written for each byte saved, throughout a turnover after a mass delete. With 100,000 keys, the benchmark makes no new files now, but
gives 1.03 for the first third and then up to 1.12. The rise is all values that cleanup moves, while the number of files falls. So it is probably the retired files that the log doesn't need: overwrites drain them,
and at a quarter full they are emptied. To wait longer for that under traffic has not been tried.
