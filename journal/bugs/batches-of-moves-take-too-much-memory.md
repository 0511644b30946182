# Many renames of folders at once took a node past its memory

**Found by** a check of release 0.6.0 under heavy load.

**How it showed.** 64 clients each moved 1,000 small values with 1 KB of attributes, under a history rule. A node took 570 to 715 MiB.

**Cause.** A batch set memory aside only for the values that it read. A move reads none, but its clause of 60 bytes writes some 6 KB of rows. All 64 were in the log before the
first had applied, so the wait for a checkpoint came too late.

**Fix.** A batch sets memory aside for its rows too, by the sizes of their sources. One with many also waits while the index's changes take over one and a half memtables.
The first step alone left a peak of 500 MiB, since those changes may grow to two memtables while a checkpoint writes two more.

The room that the index promises to entries would have been the natural count. But while the disk has plenty, it takes each row for 48 KiB to spare a lookup, and would hold up plain saves.

**Cost.** A lookup of each source, which is in the cache by then. Such batches get 429 sooner.

**Test.** `batches_that_copy_long_rows_wait_for_the_memory_that_those_will_take`, seen to fail.
