# A follower behind a slow link never caught up, on a disk that its index half filled

**Found by** a later check of the fixes to storage. It came with [snapshots that give way to puts](cursor-keeps-puts-refused.md).

**How it showed.** Nodes of 128 MiB held 52 MB in their indexes, and clients overwrote 50 keys a second. An empty node behind 10 Mbit/s was no nearer after 300 s and 358 MB.

**Cause.** Each merge made the leader's snapshot keep puts out, so the leader dropped it. The follower kept its rows, but listed the range again from its first key, and a
listing took longer than the time between two merges.

**Fix.** While its follower is up, a catch-up's snapshot gives way only once the index itself is short of room, as it did before. And while one is open, the index isn't merged
early for lack of room, since that would only double it. So both of the new rules now leave a catch-up alone.

**A fix that failed.** The first half alone. An early merge could then make the index short, which dropped the snapshot all the same: one of four runs never caught up.

**Not tried.** Going on from the key that was reached. The copy would be of two snapshots, and need the keys that changed between them.

**Cost.** On such a disk, puts may get 507 until the listing has ended, as before. In four runs of the case, 3 to 25% did, and the cluster was healthy after 63 to 86 s.

**Tests.** `a_slow_copy_ends_though_replaced_tables_keep_puts_out`, and the end of `the_index_hears_that_it_is_cramped_while_puts_still_have_room`.
