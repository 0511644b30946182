# A node's own rewrites of long rows left no room for a checkpoint

**Found by** the simulator, once it charged outdated rows: 6 of its first 50 runs on full disks.

**How it showed.** A checkpoint failed with no other program about, mostly on a replaced disk.

**Cause.** Entries reserved their rows, and these did not, or too little:

| What wrote the rows | Now |
|---|---|
| The repair of a value writes its whole row again, for a chunk of values at once. So does giving each version its base | Each row needs room. What finds none is repaired later |
| A catch-up's step was counted without its keys | It has at most the bytes of any other least step |
| Deleting a copy rewrote the row of the last owner, to clear a flag | That waits for room, 512 in a turn |
| A file that was being made did not count, and repair made one by stale figures | Both count |
| A batch's intents and decision were charged for too few copies of their keys | For all |
| A follower took a put at once, though its room was in free blocks that the file system did not have back | It waits for those |

Two more kept the last values from a full disk. Outdated rows are now merged away while blobs are missing there, and values that lie in the index are repaired though no block is free.

**What failed.** Taking a file that is being made off the index's room itself. The file system may count it already, so the index seemed short, and deletes left no tombstones.

**Wrong guesses.** The catch-up's step and the follower's put each explained no failing seed. Both are real by reading, and stay.

**Cost.** A follower works out the index's figures for each put.

**Tests.** `an_empty_disk_that_fetches_the_values_of_long_rows_leaves_room_for_checkpoints`, `deleting_the_copies_of_long_rows_leaves_room_for_checkpoints`, and the seeds' check `no room`.
