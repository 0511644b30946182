# Space that was given back was not taken back under load

**Found by** a trial at 1.5 TB. An idle node retired 1,040 files. Ten minutes of load then revived none, and made 170 new ones.

**Cause.** A retired segment was revived only once nothing waited to be punched. Overwrites keep making holes in retired segments, so that queue never drained.

**Fix.** A segment is revived whatever waits, unless a job is at work on that very one. Its own holes leave the queue.

**Test.** `space_that_was_given_back_is_taken_back_before_new_files_are_made`. Without the fix, 77 files become 93.

**A second cause.** After a mass delete, bytes written for each byte saved still rose from 1.03 to 1.12. The log takes back only as many files as it needs. Overwrites drain the rest at one pace,
so they all reached a quarter full together, and were emptied. That moves a third of what was deleted, and frees nothing, since their holes have been punched.

Under traffic, such a file is now emptied only below 3%. A file that holds half as much space again as its values take is still emptied at a quarter, and so is any on an idle node.

| Bytes moved, in each quarter of a turnover | 1 | 2 | 3 | 4 | 5 | 6 | 7 to 16 |
|---|---|---|---|---|---|---|---|
| Before, in percent of those saved | 0 | 0 | 2 | 14 | 20 | 3 | 0 |

All are now under 2%: `overwrites_after_a_mass_delete_make_cleanup_move_next_to_nothing`. A cap on the moves' pace was rejected, as it would move the same bytes, only later.
So was giving space back only after a long idle time, which puts off the same burst.
