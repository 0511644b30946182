# A replaced disk logged that it had turned real members away

**Found by** a later check of the fixes to folders, lineages and parking. Release 0.3.0 did not have it.

**How it showed.** In a cluster that had grown from an upgraded single node, an empty node logged an error that advised stopping a member. It then joined as usual.

**The cause.** A joiner has its cluster's id a moment before it has stored the lineage, and members were calling already.

**The fix.** Until then it only tells them that it is not ready. That costs nothing.

**Test.** `a_joiner_that_has_yet_to_store_its_lineage_doubts_no_member`.
