# A version that was brought back twice got 404 under the ETag in between

**Found by** the round's opening check of versions.

**Cause.** An item has its first version and its present one. A delete by any other said that there was no such version, and left it.

**Fix.** From format 6, the new version's first half is a digest of the version that the value had before it first came back. So all of them can be told from the last, and no list is stored.

**Cost.** Such an ETag has up to 34 characters.

**Test.** `a_version_that_is_brought_back_again_and_again_is_found_under_every_etag_that_it_has_had`, seen to fail.
