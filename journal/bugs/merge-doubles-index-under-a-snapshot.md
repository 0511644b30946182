# A merge of the index under a snapshot took a node past its capacity

**Found by** a later check of the fixes to the core.

**How it showed.** After `recover` had merged copies on full nodes of 128 MiB, one of them had 153 to 166 MiB for a moment, nearly twice what it held before and after. That was in two runs of four, and
in none of three once [a catch-up let go of its snapshot](copy-keeps-replaced-tables.md).

**Cause.** From reading, since we didn't catch it again. A snapshot keeps the tables that a merge replaces. Snapshots give way once the index is short of room, but only after two seconds, and a merge meanwhile
looked only at the file system's free space. So any scan or copy could let a merge double the index, whatever the capacity.

**Fix.** The store tells the index how much its replaced tables may take. Past that, a merge waits between two tables. After 4 s it stops, as on a full file system, and is tried again later.

**Cost.** On a full node, a merge under a snapshot may take two seconds longer.

**Test.** `a_merge_does_not_double_the_index_under_a_snapshot` in the index's `merge.rs`.
