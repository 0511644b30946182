# A folder that was copied under a running node panicked at every start

**Found by** a script that copies a folder file by file, as rsync does, while clients overwrite, and then boots the node on the copy.

**How it showed.** "An extent is held twice", at each start. `inspect` found nothing wrong.

**Cause.** The index was copied before the journal. In between, a checkpoint freed blocks, and later batches used them again. Replay took those batches, since
their numbers followed on, and so two values claimed one block.

**Fix.** A header names the last checkpoint that was durable when it was made. Replay stops at one that names a later checkpoint than the index has. What it has
replayed by then is exactly what a crash could have left. The rest counts as lost to damage, and comes from the peers. Files of values from another moment were
already found by their checksums, and missing tables of the index are salvaged.

**Rejected.** Checking each replayed extent against the index. It needs no new field, but it costs a walk at every start, it fails where the index has lost
rows too, and it misses other things that rest on a checkpoint, such as entries that follow a catch-up.

**Headers of 0.4.0 and older** name no checkpoint, so for those alone replay does check the extents (`storage/log/taken.rs`). Run on every batch of 600 seeds, that raised no
false alarm. At first that check was left out if the index had lost rows too, and such a copy still stopped at each start. Now it goes by the rows outside the lost spans,
and by the items where the list of extents is among those. That one start then walks all items. Rows inside a span are ignored, since one from the past would make a current index look old.

Nothing shows such a copy if it was made during a catch-up and reused no block, or if both rows of each reused block are lost. Neither has been seen. Erase it then.

**Tests.** `a_folder_that_was_copied_file_by_file_under_load_heals_from_its_peers`, and `an_index_that_is_older_than_the_journal_of_an_earlier_release_is_damage_and_a_current_one_is_not`. The simulator's old images are now often a mixture of two moments too.
`an_index_that_is_older_than_the_journal_of_an_earlier_release_is_damage_though_it_has_lost_rows` was expected to fail, and now also has a current index with the same losses.
