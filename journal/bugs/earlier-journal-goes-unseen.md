# An earlier copy of the journal went unseen

**Found by** a later check of the fixes to the core.

**How it showed.** A node's journal alone was replaced by an earlier copy, and its machine rebooted. A range with no other replica denied up to 30 s of writes, with the
status HEALTHY.

**Cause.** [The mark](journal-end-lost-unseen.md) of how far the log had been synced lay in the journal, and so went back with it.

**Fix.** The mark has a file of its own, `synced`. Its bytes and its meaning are the same: it counts only with the salt of the last checkpoint, and one that is torn or
missing says nothing. A start that has no room for the file goes on without it.

**A wrong guess.** That such a copy is just what a power cut would have left. That holds only for what lies in the journal.

**What stays.** A copy of both files from one moment, within one run. That is an old disk, as a copy of the whole folder is.

**Cost.** A file of 8 KiB, and the ring has its block back. Release 0.3.0 ignores the file.

**Tests.** `an_earlier_copy_in_the_journal_s_place_shows_with_no_witness`, `a_mark_that_is_torn_short_or_missing_shows_no_loss`, `a_mark_from_an_earlier_run_shows_no_loss` and
`a_store_with_no_room_for_the_mark_does_without_until_its_next_start` in the store's `seal.rs`. We also took real folders of 0.1.0, 0.2.0 and 0.3.0 forward, and
the last two back again, with a kill and a lost witness under load at each step. None lost a key or raised a false alarm.
