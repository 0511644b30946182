# Overwrites alone got 507 for seconds at a time

**Found by** a later check of the fixes to storage, as a lead.

**How it showed.** Three nodes of 128 MiB held 34,000 small values with long keys, and 16 clients overwrote them. Three times in a minute, every put got 507 for 4 to 6 s.

**Cause.** A busy index keeps outdated rows until it has eight runs, and those rows took the room for puts. The store merges a *short* index, but puts are refused before that.
So the merge came only once the refusals had left the index idle for 5 s.

**Fix.** While puts have less room than the index's reserve, the index chooses merges as an idle one does. The same load then got no 507.

**Rejected.** Having the store merge all tables, as for a short index. It can't tell how much is outdated, and on a large full disk would rewrite the index for nothing.

**Cost.** On a nearly full disk, the index is rewritten for each eighth of it that changes, where it was each half or more.

**Tests.** `a_cramped_index_drops_outdated_rows_without_waiting_to_be_idle` in the index's `merge.rs`, and `the_index_hears_that_it_is_cramped_while_puts_still_have_room`
in the store's `index_room.rs`.
