# A slow scan was broken off, or kept memory from others

**Found by** the round's opening checks of the clients and of the guards.

**How it showed.** A scan that was read steadily at 150 KB/s broke after two or three pages. Twelve slow scans over a large value held 99 of
128 MiB, and others got 429.

**Cause.** A scan counted as used only when a batch was fetched, or while a large value was sent, and a batch may have 18 MB. The batch after a large
value was fetched at once, and could not go to the spool until all of that value had been sent.

**Fix.** `Pages` keeps its scan open for as long as it exists, and reads nothing ahead of a large value.

**Cost.** One round trip after each batch with a large value. A slow reader pins its point in time for longer, until a node needs the space.

**Test.** `a_batch_keeps_its_scan_open_and_none_is_read_ahead_of_a_large_value`.
