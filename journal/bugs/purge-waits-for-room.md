# A purge waited for room without end

**Found by** reading the code, after a lead that a purge may stall on a full file system.

| How it showed | Cause | Fix |
|---|---|---|
| It stayed at "moving values out of shared blocks" | The moved values' rows waited for room that was promised to an entry with no majority. Only a failed checkpoint ended that wait | It fails after 30 s without progress, and says why |
| It took the last free blocks, on a node whose start had [given back its journal](start-with-the-shortest-journal.md) | It wrote zeros into the holes. By the host's code, a write with no room is then tried for ever, and the log waits behind it | It reserves the journal first, and fails if it can't |

**A wrong guess.** That a story would show the second wait. The simulated disk refuses a write with no room, where the host tries again. So the story checks the room that the purge took.

**Cost.** One more sync in each purge.

**Tests.** `an_erasure_fails_if_the_index_never_has_room_for_the_values_that_it_has_moved` and `a_purge_fails_at_once_if_the_journal_has_no_room_of_its_own`.
