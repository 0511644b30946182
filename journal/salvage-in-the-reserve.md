# A salvage that fits in the reserve

**The problem.** [Salvage](index-damage.md) worked everything out afresh from the items. It wrote a claim for every extent, deleted those and the whole list of extents
row by row, and wrote the list again. With 10 million keys that took 257 s and 3.2 times the index's size, for one lost table. The index's reserve is a quarter of its size. A node
whose disk was 80% full logged "too full to open" for ever.

**The idea.** Nearly all of the two lists, items and extents, still agree. Write only where they don't.

| Option | Verdict |
|---|---|
| Claims only for keys in the lost spans | Enough for an old table, whose span is narrow. But a young table spans all keys, and there are many of those. Its loss would cost as much as before |
| Look each item's extents up in the list | Writes nothing needless, but takes a random read for each |
| Compare sums for each segment | A lost table has a few values in nearly every segment, so nearly all differ |
| Sort the claims in memory, some segments at a time | Two hundred passes over the items at 100 million keys |
| **Sums in a fixed table of buckets, by an extent's place** | One more pass over each list, in 64 MiB. Only extents in buckets that differ become claims. Chosen |

Two rows that agree may still both be from the past, and overlap a later pair. So each segment is still checked for overlaps, and only those look up their items.
A blob that loses one extent loses all, which may lie in a segment that is done. That one is then settled again.

**Figures.** On three nodes that shared four cores of a busy machine, with the largest table of items lost:

| Keys | Down for | The index's peak | Before |
|---|---|---|---|
| 47,000 long keys, on a disk with 25 MiB free | 1 s | | It never started |
| 1 million | 4.8 s | Its size before the loss | 18 s; 2.3 times |
| 10 million | 23 s; 42 s beside a compiler, with an index half as large again | 1.04 times; the same | 257 s; 3.2 times |

**The goal of 10 s is missed** from a few million keys on. The time is all reading: every table once, to find the damage, and the list of extents twice. By proportion
100 million keys take some minutes, which is under `repair.after`. To serve meanwhile, the rows of lost items would have to stay in the list as if they were live, and be
removed by a walk in the background. Purges, audits and the choice of files to empty would all have to allow for them. That is not built.

**Tests.** `it_writes_only_about_as_many_rows_as_were_lost_however_wide_the_span`, and the simulator's audit after each salvage.
