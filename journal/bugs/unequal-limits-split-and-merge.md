# Ranges split and merged for ever on unequal disks

**Found by** the round's opening check of placement: 10 merges and 7 splits in 70 idle seconds.

**Cause.** A leader split by its own `range.max_size`, and placement merged by that of its node.

**Fix.** Each node reports its limit, and a merge goes by the least among the members and placement's node. Likewise, a split for balance went by the least member's share, and a merge by the mean.

**Test.** `ranges_are_not_merged_beyond_the_limit_of_any_member`, seen to fail. Random runs now draw unequal disks, and must come to rest.

**Cost.** A small node means more ranges.
