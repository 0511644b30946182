# A merge of two ranges could end the refusal of repeats early

**Found by** a later check of the fixes to readers, from reading. Nobody has seen it happen.

**How it would show.** Two neighbouring ranges each have a caveat of lost receipts, the lower one's being later, and they merge. The refusal then ends at the earlier time, and a repeat could apply twice.

**Cause.** A caveat is filed as an anonymous receipt, under one name in each range, and the upper range's were copied over the lower's.

**Fix.** The merged range keeps the later time.

**What stays open.** The row keeps the upper one's mark of age, since replicas of release 0.3.0 must remove it in the same step. If that caveat is from an earlier recovery, the row can still go before its time.

**Cost.** None.

**Test.** `merging_ranges_keep_the_later_caveat` checks only the choice. No story shows the bug.
