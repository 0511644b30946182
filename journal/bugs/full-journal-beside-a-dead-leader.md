# Ranges refused reads when their leader died beside a node with a full journal

**Found by** a check of a record of requests against the promises. Release 0.3.0 has it too.

**How it showed.** Another program kept one node's file system full, and 6,000 deletes filled its journal. Another node was killed. The ranges that it had led refused gets, in 4 of 4 runs, until there was room.

**Cause.** A vote goes into the journal, behind the entries that wait for it. And a leader stood aside every few seconds for a full follower that took no entry, though nobody else could lead.

**Fix.** While checkpoints fail, a node takes no more entries once its journal is two thirds full, and counts as stalled. That leaves a twelfth of it for votes: at least 40 batches. A leader doesn't stand aside for a stalled follower.

**What stays.** After 50 s the stalled node loses its vote, and the range then needs both others until it has a stand-in. That is the price of any suspension.

**Tests.** The two stories in `index_room.rs` with `journal_has_filled` in their names. The first fails without either half of the fix. It first failed with both, since the simulator's smallest journal leaves only two blocks.
