# Entries that waited to be applied took a checkpoint's room

**Found by** the simulator, in seed 830740. Seeds 101205 and 103884 of b6dc3840 also end in `no room`.

**How it showed.** A full cluster with one node down got 480 copies of 1,000-byte keys at once. A follower with 514 KB free promised 264 KB to their rows. It then wrote a checkpoint of 246 KB, and had no room for the next, of 292 KB.

**Cause.** Each checkpoint saves all of a changed range's stored entries again, as one row. The ledger charged only the rows that applying them writes.

**Fix.** The index's room leaves out the stored entries, as it does the changes in memory. That pays for one more copy of them. If a further one doesn't fit, the checkpoint waits for the merge that drops the earlier ones.

**What failed.** Two more stories that held back commits did not show it. The simulated index merges at each tick, so it probably takes two checkpoints within one.

**Cost.** A nearly full node takes fewer long entries at once.

**Test.** `entries_that_wait_to_be_applied_leave_room_for_checkpoints`, in the store's tests.
