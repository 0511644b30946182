# A purge on a full cluster filled the disk, and the node never opened again

**Found by** the check of the fixes to storage.

**How it showed.** On disks of 128 MiB, 1,500,000 names were deleted with idempotency keys, and uploads then filled the disks. `purge` took
the index from 16.7 to 36.5 MiB, and the file system to 0 bytes. Deletes got 504, and after a restart the node waited for room for good.

**Cause.** `Anonymize` replaces each receipt with a tombstone and a row under a digest. Digests share no prefix, so the index grew by about
13 bytes a receipt, until they expired. [The rules for the index's room](index-fills-the-disk.md) had passed over these entries.

**Fix.** They count as lasting growth. A leader proposes one only while no voter's index is short, and after 3 s of waiting the step fails
with "no room". A follower takes them at the pace of its merges, and one that was away treats them [like puts](grown-rows-fill-the-disk.md).

**What was rejected.** Pacing by merges alone, as for ageing: no merge gives this room back. Letting through receipts whose names are longer
than a digest: what a name takes in a table depends on its neighbours.

**Cost.** On a full cluster a purge may fail until keys have been deleted, or the receipts have expired. No format changed.

**Left.** In the same run the file system still touched 0 bytes for a moment during the purge. The node served on, and restarted. What took
that space was not traced. A purge's rewrites of rows have since been made to wait for room, and seeds that purge full disks fail no checkpoint. They don't have the real index's merges.

**Test.** `a_purge_rewrites_no_receipt_while_an_index_is_short_of_room`, in the stories' `cleanup/index_room.rs`. It checks the refusal, and that
it ends: the story's long names don't grow. On real processes, with one node, the index now stops at 19.0 MiB.
