# An open scan kept puts refused on a disk that was under half full

**Found by** a later check of the fixes to storage. Release 0.3.0 has it too.

**How it showed.** Three nodes of 128 MiB held 54 MiB, mostly in the index. Clients overwrote keys while one read on in a scan. After 2,500 puts every put got 507,
until 61 s after the scan's last page. The manual says that the cursor gets 410 instead.

**Cause.** The scan keeps the tables that merges replace. Puts are refused once those leave less than the log's reserve, but snapshots gave way only once
the index was short of room, which comes later. With no puts, the index never got there.

**Fix.** Snapshots also give way once replaced tables take three quarters of the room that puts would have without them, and leave less than the largest put.
That is the share which a scan's values may keep. Where puts would be refused anyway they stay, so a full cluster can still be backed up.
A leader's snapshot for a catch-up gave way only when its follower next used it, which a dead one never does. It now goes at the next tick.

**Cost.** On such a disk a scan or a `verify` begins again where puts used to wait for it. [A catch-up](slow-copy-is-cut-off-again-and-again.md) did too, at first. Puts may still get 507 for the few seconds of grace: 294 of 41,468
did in the case.

**Tests.** `a_snapshot_gives_way_if_it_is_why_puts_are_refused` in the store's `index_room.rs`, and the story `a_leader_keeps_no_replaced_tables_for_a_follower_that_died_in_its_copy`.
