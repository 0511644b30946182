# A slightly old copy of a drive filled its node for good

**Found by** a check of the promises from outside, before any release had drives.

**Cause.** A purge or a refill lengthens a file, so nearly all files of the copy were short. All their blobs were written anew, and no file was empty until the end.

**Fix.** A short file is read through, as a longer one is, and only the blobs that fail are repaired. A copy that lacks most of its blobs can still fill the node.

**Test.** `a_copy_of_a_drive_from_before_a_purge_has_no_value_written_anew`.
