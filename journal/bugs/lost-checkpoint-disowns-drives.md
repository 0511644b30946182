# A node that had lost its index's checkpoint refused its own drives

**Found by** reading.

**Cause.** The number that labels name their folder by was drawn at random, and kept only in the checkpoint.

**Fix.** It is the folder's id, which lies outside the index. We had thought of proving a drive by one blob's checksum, but another replica's drive may have the same blob in the same place.

**Test.** `a_store_that_has_lost_its_checkpoint_still_knows_its_drives`.
