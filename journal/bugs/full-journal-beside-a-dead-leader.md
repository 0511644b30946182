# Ranges refuse reads when their leader dies beside a node with a full journal (open)

**Found by** the round's last check of a record of requests against the promises. Release 0.3.0 has it too.

**How it shows.** Another program kept one node's file system full, and 6,000 deletes filled its journal. Another node was killed. The ranges that it had led refused gets, in 4 of 4 runs, until there was room.

**The cause** was not traced. Probably the full node can't store a vote.

**A lead.** Once in five runs of that state, gets alone left 6 of 143 keys refused, after orders to split. The split may have filled the journal before the node counted as stalled.

**No fix was tried,** as it was found too late for a change to the core. It has no test yet.
