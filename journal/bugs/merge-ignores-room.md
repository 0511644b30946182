# `recover` merged copies into the node's reserves

**Found by** a later check of the fixes to storage, from reading; and for values, by a story that had been replaced, once its fault was brought back.

**How it showed.** A merge of incomplete copies added other nodes' rows until the file system had no room for a checkpoint. It also put values into the
log's reserve, if those blocks happened to be ready.

**Cause.** Catch-up had learnt to look at the index's room, and the merge had not. For values it relied on the store's refusal, which spares the reserve only
from those who must wait for blocks.

**Fix.** Before each 16 rows, a merge waits for the index's room, and is refused if the index stays short and lacks one of the rows. It is refused too if it needs
values and half of the log's reserve is gone. Nothing is given up, and it can be run again with more room.

**Wrong guesses.** One look for each page was too few: a page may have 2 MiB of rows. With small pages, the refusal of small values had hidden the bug.
And we first blamed the story, and gave it a smaller disk and a node of its own choice. That version stays, as `a_merge_on_a_disk_that_is_too_small_is_refused_and_loses_nothing`.

Other copies' receipts were [missed at first](merged-receipts-ignore-room.md).

**Cost.** On a nearly full node, a merge that might have fitted into the reserves asks for more room.

**Tests.** `a_merge_of_copies_is_refused_before_their_rows_fill_the_disk`, and `a_merge_without_room_for_what_the_others_have_is_refused_and_loses_nothing` as release 0.3.0 had it.
