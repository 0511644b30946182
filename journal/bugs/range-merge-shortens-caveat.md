# A merge of two ranges could end the refusal of repeats early

**Found by** a later check of the fixes to readers, from reading. Nobody has seen it happen.

**How it would show.** Two neighbouring ranges each have a caveat of lost receipts, the lower one's being later, and they merge. The refusal then ends at the earlier time, and a repeat could apply twice.

**Cause.** A caveat is filed as an anonymous receipt, under one name in each range, and the upper range's were copied over the lower's.

**A first fix.** The merged range kept the later time, but the upper one's mark of age, since replicas of release 0.3.0 must remove the row in the same step. We feared that it could then go early.
A story could not show that: a merged range waits for the later of its two next rounds of ageing.

**Fix.** A caveat now [ends by that mark](repeat-whose-receipt-all-lost.md), and has no time to choose. A range absorbs no other while its own caveat holds, so merging copies rows as 0.3.0 does.

**Cost.** Such a merge waits six minutes.

**Test.** `the_older_caveat_of_a_neighbour_does_not_end_a_refusal_for_lost_outcomes`.
