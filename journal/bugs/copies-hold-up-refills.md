# Puts waited for copying on a drive that had holes for them

**Found by** the store's random test, at seed 22, before any release had drives.

**Cause.** Survivors' copies always went to a drive before blobs from the flash. With one drive left and little of it free, a full flash waited for 11 s, until the copying had ended.

**Fix.** While a drive is refilling a file, blobs from the flash go first.

**Test.** `whatever_drives_do_a_store_that_says_it_is_whole_can_read_every_value`, which runs that seed.
