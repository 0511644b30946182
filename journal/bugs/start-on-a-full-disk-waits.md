# A node on a full file system waited at its start, beside an idle journal

**Found by** the fix of [an index that filled its disk](index-fills-the-disk.md), which left it open.

**How it showed.** Release 0.3.0 or another program had taken the reserve and the ballast, and no block was dead. The start logged that the disk was too full, for good.

**Cause.** A start needs a checkpoint, and gave back only dead blocks for it. The journal has up to 64 MiB, of which a start needs only the last headers.

**Fix.** If the checkpoint finds no room, the start punches out the ring beyond 2 MiB, except for its headers, and opens with a journal of that length. The seal
and the mark stay until the checkpoint, so a crash in between loses nothing. A later start with room makes the journal long again.

**Rejected.** Starting with no checkpoint, to serve reads. The checkpoint is what makes a new epoch and the journal's new salt durable.

**What stays open.** A capacity under 384 MiB had no journal to spare, until [a later fix](start-with-the-shortest-journal.md). Another program may take this room too.

**Cost.** Until that later start, the node takes more checkpoints.

**Tests.** `a_node_with_no_dead_block_left_starts_with_a_shorter_journal`.
