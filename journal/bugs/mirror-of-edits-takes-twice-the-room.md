# A mirror of edits took over twice its source's room

**Who found it.** A check of copies on real processes, before their release.

**How it showed.** 300 edits of two drafts took 324 kB at the source, and up to 747 kB at a target.

**Cause.** A copy makes each edit a tail on the fold before it, and looked for that first at the row that it had staged last. But a fold is staged beside the edits before it, so
the last could be one of those. The tail was then too long, and a delta was stored. The story staged one row at a time.

**Fix.** A delta goes by the nearest older row. The target now takes 322 kB.

**Test.** `a_copied_history_takes_its_source_s_room_and_no_value_is_written_again_to_install_it`, with each fold early.
