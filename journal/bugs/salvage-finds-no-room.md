# One lost table of the index kept a full node down for good

**Found by** a trial at full size, and then by a script with a real disk of 1 GiB that was 80% full.

**Cause.** Salvage rewrote the whole list of extents, and needed three times the index's size for that.

**Fix.** It writes only the rows that differ. See [a salvage that fits in the reserve](../salvage-in-the-reserve.md).

**Test.** `it_writes_only_about_as_many_rows_as_were_lost_however_wide_the_span`.
