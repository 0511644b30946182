# `purge` said OK while an old copy of a drive held overwritten values

**Found by** the round's opening check of storage. Up to 121 values were left.

**Cause.** Where the index expected new values, the old copy had the dead ones that those had been written over. The new values were listed for repair, and kept their blocks as live, so the purge passed over them.

**Fix.** An erasure begins only once no blob that waits for repair has any blocks, on a drive or on flash. If another is listed meanwhile, it begins again. Zeroing such blocks instead could destroy a last copy that had only failed one read.

**Cost.** A purge fails while a node has a damaged value that no peer can repair, until that key is put again or deleted. The first fix then erased nothing and named no key, which the check of the fix found. After 30 s it now erases all else, and names the key.

**Test.** `a_purge_waits_for_the_repair_of_blobs_in_whose_place_an_old_drive_has_dead_ones` and `a_purge_erases_all_else_before_it_names_a_value_that_nobody_repairs`.
