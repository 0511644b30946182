# After its capacity was lowered, a node kept its longer journal

**Found by** the round's opening check of storage and cleanup.

**How it showed.** With 8 GiB lowered to 64 MiB, the folder took 88 MiB, and the node reported 58.

**Cause.** The ring became shorter, and was counted so, but its file was only ever made longer.

**Fix.** A start punches out the part beyond the ring, after the checkpoint that voids it. So a purge need no longer overwrite that part.

**Cost.** None. The file keeps its length, and only its space goes.

**Test.** `a_journal_gives_back_the_space_that_a_lower_capacity_does_not_count`.
