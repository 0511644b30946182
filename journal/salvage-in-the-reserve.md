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

**Tests.** `it_writes_only_about_as_many_rows_as_were_lost_however_wide_the_span`, and the simulator's audit after each salvage.

## Salvage while the node serves

**The problem.** That missed the goal of 10 s from a few million keys on. The time was all reading: every table once, to find the damage, and then both lists.

**Finding the damage.** The error now names the table that a read has failed in. A salvage reads that one, any that won't open, and the newest 256 MiB. If two prove damaged, it reads all the rest.
Damage that it misses is met by the comparison below, and costs another restart.

**The lists.** A table of a large index holds only items, or only extents, but for two or three at the seams. The other list is then right, and so are the space accounts.

| Option | Verdict |
|---|---|
| Run the rebuild on a snapshot, and hold back changes to the keys in doubt | The start's replay changes those keys, and a snapshot that lasts minutes stops the index's merges |
| Look each row in doubt up in the other list | No sketch, but a young table spans a large part of all keys: by arithmetic, hours of random reads |
| Mend every kind of loss in the background, and delete the rebuild | If both lists are wrong, an item and a row from the past can agree, and free blocks that another value has. No single lookup shows that |
| **The sketch, in steps over the running index; each finding is checked again on the loop** | A change between two passes only adds suspects. Chosen |

An item from the past may be replaced before the comparison reaches it. So while it runs, an item in doubt frees an extent only if the list has that as its own. That is one lookup, in the one function
that changes items. The rebuild gives such an item its dead blocks back if nothing overlaps them. Here that would take a segment's whole list on the loop, so the blob is copied if its checksum holds.

The record of the loss stays in the index until the comparison has ended, with a mark that the node has seen to it. Release 0.4.0 ignores the mark and rebuilds, so no new format is needed.

| Keys | Lost | Down for | Before | The comparison ends after |
|---|---|---|---|---|
| 3 million | A table of items | 1.0 s | About 10 s, by proportion | Not timed |
| 100 million | A table of items | 1.4 and 1.8 s | About 4 minutes, by proportion | 200 s |
| 100 million | A table of extents | 1.8 s | Not timed | 290 s when idle; over 300 s under load. A restart begins it again |
| 100 million | The newest table | 618 s | The same code | |

**What it costs.** The files that a wrong row may name take no new values until the end. If items were lost, that is all old files, so a disk that has no room for new ones takes no writes for those minutes. It used to be down for them.

**Still blocking:** a loss in both lists, or in the list of segments or of missing blobs. Most such losses also take the node's own state, and then no range is undamaged anyway.

**Tests.** `storage/tests/store/salvage.rs`. Three of seven planted faults passed its first tests, and each got one of its own. With the simulator's faults weighted towards one list of the index,
1,500 seeds passed.

## The blocking rebuild is still slow

Its four passes no longer search a tree for each row, the second pass over the items is left out if both lists agree, and a segment's buckets lie in order. With 3 million keys in memory, the loss
of the newest table costs 4.3 and 5.0 s of CPU, where it cost 4.8 and 5.1. **That is next to no gain.** With 100 million keys on a drive of a crowded machine, and before the buckets were ordered, it was
stopped after 570 s, in its second pass. The sketch's waits for memory were 29% of that pass. The ordered buckets have not been timed at that size.

No such tuning reaches 10 s, since 7.6 GB must be read. These designs could, and none is built:

| Design | What it needs |
|---|---|
| If the lost table is all of the newest commit, the rest is the commit before, whose lists agree. Skip the rebuild | Proof that the table was one commit: neither a merge's output nor the record of an earlier salvage. The manifest doesn't say |
| Write the small tables (logs, ranges, segments) in full now and then, and note when. An older table's loss then takes none of their rows, and the running comparison will do | The lost table's age and bounds in the record of the loss, and tables that end where the items do |

A young table has rows of every range. So whatever is done, its loss spares no range a comparison with its leader. A quick start would give back the node's votes, and keep `repair.after` from passing.

## The rebuild on many threads

Neither design was built. The first helps only if the very newest table is gone whole. The second helps only for the two or three tables at an old run's seams. A third, to compare only the rows that the younger runs name, still
reads nearly every segment's list on a busy node. Every blocking case gains from more threads, and no rule changes.

So the walks are cut where tables begin, and go 64 parts at a time to the disk's 16 threads. They share only the sketch's sums and some counts, so their order changes no result. Segments are settled side by side too. One that has
a contest only names its losers, and is settled again once they have given up their blobs. One thread still makes every change.

| 20 million keys, with the third newest table lost, on four cores of a busy machine; one run each | Down for | CPU | Peak memory |
|---|---|---|---|
| One thread | 94 s | 89 s | 306 MiB |
| Many | 30 s | 93 s | 372 MiB |

That is 4.6 core-seconds for each million keys. So 100 million would take at least 29 s on 16 cores, and **10 s stays out of reach**. It has not been timed at that size.
