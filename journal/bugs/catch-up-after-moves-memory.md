# A catch-up on a large rename took too much memory

**Found by** the round's opening check of release 0.7.0 against 0.6.0.

**How it showed.** A node that had missed the rename of 600,000 keys took 659 MiB, where 0.6.0 took 244. With long names it took over 1,000 MiB, and stood still for seconds.

**Cause.** Before a copy changed any key, it listed all moves that had taken values from here, and kept them in memory.

**Fix.** It goes through them page by page, once it has handed blobs on. Only for the keys that a hand-over replaces does it look them up beforehand. And it asks once, not twice, whether a value is needed.

**Cost.** The node still retains each value whose new name is in a range that it has yet to copy, so this takes longer than in 0.6.0.

**Test.** `a_copy_holds_only_a_page_of_the_moves_that_it_has_missed`.
