# A page of an S3 listing was no one point in time

**Found by** a check of the promises of release 0.6.0.

**How it showed.** A folder had 100,000 deleted objects, and one live object that was renamed to and fro. 37 of 142 pages were empty and said that nothing was left.

**Cause.** [A node stops](listing-behind-deleted-keys-never-answers.md) after some 40,000 deleted objects, and the front end went on with a new scan. The object moved
from the part not yet read to the other. Reading the other listings showed the same join in three more places:

| Listing | Its second read |
|---|---|
| Versions, and the check that a bucket is empty | A new scan after the kept versions of the key `BUCKET/` |
| Uploads | A scan of each folder, to see whether it had only what a deleted bucket had left. A folder that had been emptied meanwhile was dropped |
| Versions, for the marker's key | Which version is `null`, asked only afterwards |

**Fix.** A page comes from one scan. If a node's first answer has nothing to show, the front end begins again with a scan that stays open (`Store::list_sifted`).
Uploads are always read so, and folded into folders there. The marker's version and `null` are read before and after the scan, which is repeated if they differ.

Keeping the node's first scan open would have saved reading 40,000 keys twice. But that scan covers only the first ranges, so it can't go on beyond them.

**Cost.** Such a page needs all ranges of its prefix, as a scan over HTTP does. A page of versions with a version marker makes two more reads, beside the two that it made.

**Tests.** `a_page_behind_many_deleted_objects_has_one_that_is_renamed_meanwhile` and `a_page_of_uploads_has_one_of_two_that_overlap_in_time`, seen to fail.
The simulator lists beside renames (`front/listings.rs`). For that, the number of deleted keys that end a page now follows `step_keys`.
