# An empty bucket was called not empty

**Found by** the round's opening check of the simulator's seeds, as seed 21102.

**How it showed.** A node was cut off just after a deletion's first write. The call got 409, and so did each retry.

**Cause.** A table's change ignored a failed read after its write. The deletion then looked for its own mark in the old copy. We had blamed overlapping attempts.

**Fix.** Such a change has an unknown outcome. Taking the mark from the edit was tried, but several other callers read the copy too.

**Cost.** A change of a table may get 504 though it is stored.

**Tests.** `an_outage_during_its_deletion_never_has_an_empty_bucket_called_not_empty`.
