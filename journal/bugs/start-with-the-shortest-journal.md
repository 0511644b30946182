# A node with a small capacity could not start on a full file system

**Found by** [the first fix](start-on-a-full-disk-waits.md), which left it open.

**How it showed.** With a capacity under 384 MiB, or at a second such start, the node waited for room.

**Cause.** A start could only shorten the journal, and this one was the shortest.

**Fix.** As a last resort the start gives back every block of the journal that it doesn't need, and does not reserve them again. A batch that finds no room then waits, as on a stalled disk. A later start with room reserves them.

**Left.** Another program may take this room too, or the journal may be too full of headers to make room for their rows. Starting with no checkpoint would mean going on in the old journal, behind which torn batches with its salt may lie.

A later look found no smaller way. The expected failure gives the start not one byte, so it can make neither a new epoch nor a new salt durable, and may not vote or acknowledge. A node that only
serves reads without those would be a new standing for every replica. It waits and loses nothing, and its peers serve meanwhile.

**Test.** `a_node_with_no_dead_block_left_starts_though_its_journal_is_the_shortest`, which was expected to fail. Now `a_node_starts_though_another_program_takes_all_that_it_frees` is.
