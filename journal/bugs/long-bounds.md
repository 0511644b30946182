# One overlong bound stopped every replica, again at each start

**Found by** the round's opening check of guards and stress.

**How it showed.** A prefix delete with a hand-made cursor of 33,000 zero bytes got 200, and at the next checkpoint all three nodes
panicked with `keys are short`. Each start replayed the entry. A read-only key could prepare the same: its S3 listings with long tokens
split a range at such bounds, and the next ordinary `rm -r` began a step there.

**Cause.** A step's receipt is filed under its first key, with each zero doubled, and the index holds keys of up to 65,535 bytes. Nothing
limited that first key. And the meter took the start of any scan for a key, and so for a place to split. The simulator's index took keys of
any length, so no seed could have shown it.

**Fix.**

- The leader shortens a step's start to 2,049 bytes, which has the same stored keys on each side. That also bounds a page of receipts.
- Only bytes that could be a stored key become a bound.
- A receipt that the index can't hold is dropped at apply. So a log or a bound that 0.3.0 has left needs only the new binary. The threshold is
  exactly the index's, since a replica of 0.3.0 keeps every shorter one.
- The simulator's index has the real one's limit.

**Rejected.** Refusing a long cursor: a deletion could then never pass a long bound that exists already. Hashing the name: a receipt must
sort within its range, whose own bound may be the long one.

**Cost.** A repeated step that begins at a bound of over 32 KB, which only 0.3.0 could make, deletes again.

**Tests.** The stories `a_deletion_from_a_bound_of_any_length_takes_effect_once`, `an_entry_whose_receipt_the_index_cannot_hold_applies_without_one`
and `listings_split_a_range_only_where_a_key_could_be`.
