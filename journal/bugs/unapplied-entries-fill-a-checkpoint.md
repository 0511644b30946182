# Entries that wait to be applied take a checkpoint's room

**Found by** the simulator, in one seed of 900. It is open.

**How it shows.** A full cluster with one node down gets 480 copies of 1,000-byte keys at once. A follower with 514 KB free promises 264 KB to their rows. It then writes a checkpoint of 246 KB, and has no room for the next, of 292 KB.

**Cause,** from the figures and the code. A checkpoint saves each changed range's stored entries as one row, in `log/groups.rs`. The ledger charges only the rows that applying them writes.

**A fix** has to charge those entries too, for each checkpoint that they outlast, or bound their bytes while the index is short.

**Test.** Seed 830740 fails with `no room` at d8aae378. Two stories that sent the same batches did not fail, so there is no expected failure yet.
