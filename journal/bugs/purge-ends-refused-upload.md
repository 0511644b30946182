# A purge ended an upload whose completions had all been refused

**Found by** the round's opening check of S3 and large values.

**How it showed.** Two completions at once both got 412. After a purge, the upload and its parts were gone.

**Cause.** Only the first completion could take its mark off the upload, and only if no other had come since. The same held for the seal on
the upload's pieces, which the report had not seen.

**Fix.** The mark counts the completions. Each refused one takes itself off, and the last lifts the seal that it read while it was the only
one counted.

**Rejected.** A set of the attempts' ids, which would grow with each that ends in doubt.

**Cost.** Two more reads for a refused completion. A mark of 0.3.0 has no count, and stays.

**Tests.** `a_purge_leaves_an_upload_whose_overlapping_completions_were_all_refused`.
