# A read-only drive could not be removed

**Found by** the round's opening check of storage.

**How it showed.** A drive was remounted read-only, and taken off the list. It stayed `away`, nothing was copied, and on a single node 247 of 600 gets failed.

**Cause.** Before a mount's first job the host wrote the label again, to find drives that fail only writes. It did so for drives off the list too.

**Fix.** The host writes only to a drive that is listed.

**What stays.** A read-only drive that is still listed counts as away, like any that fails a write.

**Test.** `a_drive_that_is_off_the_list_is_read_and_never_written`.
