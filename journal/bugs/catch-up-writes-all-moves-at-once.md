# A catch-up wrote every moved row in one turn

**Found by** the round's opening check of the store.

**How it showed.** A node that had missed the renaming of 600,000 keys took 1,118 MiB. On a nearly full disk, one that had missed 35,000 had no room for a checkpoint, and the cluster's puts stopped.

**Cause.** A copy first hands each blob on from its old key to its new one. It gathered all the moved items, and wrote them as it gave up the part of its span that had been split off.
It asked for no room.

**Wrong guess.** The full disk was put down to entries from the log alone. With [those charged rightly](../room-for-rows.md), the case still failed in its third try.

**Fix.** `node/recovery/moved.rs` keeps only the blobs' holders in memory, and writes a page of the listing at a time, as the index has room. The replica keeps its old span until that is done, so
a crash or a leader's death loses no blob that has moved across a split. A key whose own blob another may take is replaced last.

If the index stays short, each new row takes the place of its holder's, [if that key is gone](full-node-trades-originals-for-copies.md). The copy first starts again as one that compares all keys.

**Cost.** The changed keys are listed once more. A short index hands nothing on to a row that would be much longer than its holder's, and fetches that blob instead. The holders still take about 100 bytes
and a key for each changed value of the range.

**Test.** `a_follower_that_copies_moved_long_rows_leaves_room_for_checkpoints`, in the stories' `cleanup/long_rows.rs`.
