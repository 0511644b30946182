# A prefix's purge left a moved value's old name in a receipt

**Found by** the round's opening check of the operator's tools.

**How it showed.** With a `changes.keep` of under 11 minutes, `purge --prefix` said OK, and the receipt of the value's first put still had its old name.

**Cause.** The record of the move, which leads a purge to that name, expired with the tombstones. Receipts can live longer.

**Fix.** A record stays while its old name has a receipt and no value. A move without a record counts as recent for an hour at least.
The test then showed a second way: the expiry of records could list one, and propose its erasure after the purge had passed. That entry has both names. It now looks again just before it proposes.

**Cost.** One more lookup for each record that expires.

**Test.** `a_purge_erases_an_old_name_from_a_receipt_that_has_outlasted_the_changes`.
