# Catch-up took over a gigabyte for values with many attributes

**Found by** the second check of the core.

**How it showed.** With 2,500 short attributes on each value, a node that came back empty took 1.2 GB, and a leader 830 MiB.

**Cause.** A page was 1,000 items, and the follower compared 4,000 of its own at a time. Decoded, such an item takes 200 KB.

**Fix.** Each of those pages, and a merge's in `recover`, also ends at 2 MiB of attributes and tails.

**Cost.** More round trips for such values. A leader of an earlier release still sends long pages.

**Test.** `a_page_of_items_ends_by_their_size_too`.
