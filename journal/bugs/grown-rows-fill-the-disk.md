# A returning node's rows grew past its disk, and every put got 507

**Found by** the check of the fixes to storage.

**How it showed.** While a nearly full node was stopped, its keys were saved again with 2 or 7 KB of attributes. It returned, and spent its reserve
and its ballast. With every key deleted, the cluster still refused all puts until that node was restarted.

**Cause.** A copy onto a [short index](index-fills-the-disk.md) left out only new rows, and took any that made a row larger, 2 MiB at a time. From
the log, a follower left out only values. Once a checkpoint had failed no step was allowed, so the deletes never arrived.

**Fix.** A short index takes no lasting growth on either path, so checkpoints keep their room.

- A copy also leaves out a row that grows by more than the value that it frees. It looks at the room after each 64 KiB of attributes.
- A backlog of committed entries shares each tick's allowance with the other steps. A short index takes puts and `Anonymize` entries for
  1/16 of the reserve, and no more. If it stays short the follower begins a copy, which gets to the deletes behind them.

**What failed, or was rejected.**

- Counting a backlog at its own size. One tick then took the index down to a quarter of the reserve, and the story's disk still filled.
  It counts fourfold.
- Charging every message. One that begins with a step would spend the allowance that the step needs, each time it was sent.
- Beginning the copy at the first put that a short index is sent. A follower that was a moment behind as the disks filled would be
  incomplete for as long as they stayed full.
- Leaving out every row that grows. A large value that a small one has replaced would then keep its room.

**Cost.** Such a replica is incomplete until keys have been deleted, and until then its range needs both of the others. Each append has the
lengths of its committed entries added up. No format changed.

**Since then.** The receipts of committed deletes, and the front ends' own records, still entered a short index from the log. Now a follower reserves the rows of every committed entry
outside the system range, and the seeds' check `no room` would show one that doesn't.

**Tests.** `a_copy_of_rows_that_have_grown_stops_short_of_a_full_disk_and_ends_once_they_are_deleted` and
`a_follower_with_no_room_for_the_rows_in_the_log_still_learns_of_the_deletes_behind_them`, in the stories' `cleanup/index_room.rs`.
