# An import from SeaweedFS can't end once a folder's marker is deleted

**Found by** the round's check of the fixes to the operator's tools.

**How it showed.** `d/` and `d/x` were imported, and `d/` was deleted at the source. The last import then left `d/` out and kept the bucket locked, where release 0.7.0 removed it. With versioning, so did an object `a` that had made way for `a/b`.

**Cause.** `ask_for` takes a `HEAD` that gets 200 for proof of an object, and SeaweedFS answers so for a directory.

**Fix.** An empty answer for a name that ends in `/` counts for no object, if the listing lacks it.

**Test.** `a_deleted_object_with_a_folder_s_name_goes_though_the_source_still_answers_for_the_folder`.

**Second fix.** In a versioned bucket, SeaweedFS 4.18 also answers for the folder `a/` under the name `a`, with no bytes and an empty ETag. That counts for no object if it answers for `a/` too. The test is `a_destroyed_object_goes_though_the_source_answers_for_the_folder_that_has_its_name_now`.
