# After a purge, splits filled the index with copies of receipts

**Found by** using the store as a document platform would. After an account with 40,000 keyed saves was purged, the index went from 10 MB to 80 or more,
and saves took up to 1.6 s.

**Cause.** An anonymous receipt doesn't say which key it is for, so a split gives it to both halves. A busy range splits for load again and again, and
each split was allowed 65,536 copies.

**Options.**

| Option | Why not |
|---|---|
| File each receipt so that a split can tell its side | Whatever compares with any cut gives the name away, by a binary search |
| File it under the live key before it | It leaks nothing, but doesn't help where new keys fill the purged account's gap, which is the case that was seen |
| Keep one copy for each node, which ranges refer to | Catch-up, `verify` and salvage would need a kind of row that belongs to no key |
| Have a purge wait until the receipts expire | It would take 12 minutes or more |

**Fix.** A split may copy 2,048 receipts, or one for every 4 keys and 16 KiB that its range has. Data is divided by a split and receipts are not, so
splitting stops before the copies outgrow the data. In the same use, the index now stays at 10 MB, and the slowest save takes 0.07 s.

**Cost.** A small range with many such receipts isn't split for load until they expire.

**Test.** `a_small_range_with_many_anonymous_receipts_splits_only_once_they_have_expired`, which fails without the fix.
