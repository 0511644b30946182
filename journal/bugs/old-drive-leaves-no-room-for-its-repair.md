# A very old copy of a full drive left no room for its repair

**Found by** reading. A test showed it only once the lost values were several times the flash.

**Cause.** Such a drive's files are never refilled, so they must be copied and removed. A blob that waits for repair kept its file, and repair goes in key order. So no file became empty.

**Fix.** The copying also reads those blobs. A file in which all that is live has failed is removed, and its account stays as that of a missing file. To drop the blobs' places
would have been simpler, but the current drive may yet return with a value's last copy.

**Tests.** `a_very_old_copy_of_a_nodes_only_drive_is_repaired`, `what_is_removed_of_an_old_copy_of_a_drive_is_still_found_on_the_current_one`.

**Not a bug.** A tester's "damage with no cause" was the count of the values that such a copy lacks. The script was older than the reading of short files.
