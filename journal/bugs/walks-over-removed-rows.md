# Cleanup of a much-edited document, or emptying a bucket, stopped every node

**Found by** the round's opening check of the store.

**How it showed.** Cleanup moved the bases of three documents with 9,000 versions each, and every node was out for 24 s of 45. Destroying 9,900
versions of an object, newest first, held another tenant's put for 7 s. On a full disk, a purge of 125 values with 63 copies each stopped puts until a restart.

**Cause.** A removed row stays in the index until a merge. Giving up a shared blob looks for its first owners, and destroying a version looks for the key's
newest. Each look passed over all the rows removed so far, so the work was quadratic. Cleanup also pointed all of a blob's owners at its copy in one
turn, and asked for no room in the index.

**Fix.**

- A view remembers the spans in which its walks found no row (`storage/index/gaps.rs`), for items and for owners. The list of missing blobs had that already.
  No caller changed, so the drop of orphans and the repair of a base gain as well.
- Pointers move 16 at a time, and at most 512 in a turn, while the index has room (`storage/rewrite.rs`). A blob that is half moved is two blobs.

**What was rejected.**

- A table of blobs, so that a move changes one row. It adds a lookup to each get of a shared value, and a local format.
- One cache of each blob's least owner, and another of each key's newest version. Each would need its own rules for every change.
- Going on with a range from a gap's end. The merge of memory and tables looks one row ahead, and so passes over any removed rows behind the next. The walk looks that key up instead.

**Cost.** Each stored item is looked up among the gaps, of which there are at most 4,096. If a node crashes in the middle of a move, it keeps both copies
until their owners have gone.

**Tests.** In the store's `shared.rs`: `removing_rows_in_order_passes_over_no_removed_one_twice`,
`a_blob_moves_though_the_disk_has_no_room_for_all_its_owners_rows_twice` and `a_blob_that_is_half_moved_outlives_deletes_and_a_crash`.
