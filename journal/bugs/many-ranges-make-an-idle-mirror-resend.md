# With many ranges, an idle mirror sent values again and again

**Found by** the round's second check of the operator's tools.

**How it showed.** Both sites had over 160 ranges with bounds of 1,000 bytes. A mirror of equal sites sent 109 values again in each round. By reading, `--switch` could wait for ever.

**Cause.** A part's point is cut to 16 KiB by giving ranges their neighbours' lesser stamps, and a quiet neighbour's stamp never rises. A switch asked whether the source had changed since the plan's point, which is cut to 128 KiB.

**Fix.** A note whose point was cut also has each range's stamp, by a digest of its first key (`copy/src/stamps.rs`). After splits and merges, the keys between two known bounds get the least of the stamps there. A switch keeps an exact point in memory.

**Cost.** 19 bytes for each range, in such a note. New parts begin with the plan's point, and so may send some values again once.

**Test.** `a_point_of_many_ranges_comes_back_exact_and_no_split_or_merge_raises_a_stamp`.
