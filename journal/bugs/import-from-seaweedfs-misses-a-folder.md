# `import` missed objects, and deleted some that it had copied

**Found by** the round's opening trial as a user.

**How it showed.** A versioned bucket of SeaweedFS had `reports/` and `reports-2026/`. None of the second folder's 100 objects arrived, with exit 0. A cutover with `--overwrite` deleted 21 of 71 that an earlier run had copied.

**Cause.** That store walks folders, and a page of versions skips the names that sort before its marker. The import took absence from that one listing for proof.

**Fix.** Absence from a listing proves nothing. After the versions, the import reads the plain listing too. Each name that only that listing has, or only the bucket here, is asked for: by a listing of just that name, and then by a `HEAD`.
What the source then names is copied. An object that it serves but doesn't list is left out. SeaweedFS answers a `HEAD` of any folder with an empty object, so that alone counts for nothing. Otherwise only a 404 lets `--overwrite` delete, and that takes the same path as any other change, so the special case is gone.
A cutover that has met a skipped object leaves the bucket locked, and says why.

A deleted object with versions is in no plain listing. These were tried on SeaweedFS 4.18, with pages of two to five, to find those too:

| Option | Verdict |
|---|---|
| Notice keys that are out of order | The pages that skip are in perfect order |
| List folder by folder, with a delimiter | It skips too: `r` after `r-file`, which it walks as `r.versions` and `r-file.versions`. It also costs a request for each folder |
| At each page's end, list the siblings of the marker's folders | It finds whole folders, but not that `r`, and knows too much of one store |
| **Don't unlock once the listing has proved faulty** | Chosen. If it skips only deleted objects, nothing shows it |

**Cost.** One more listing of a versioned bucket, and two requests for each object that has gone.

**Test.** `an_object_that_the_listing_of_versions_skips_is_copied_and_the_bucket_stays_locked` and `an_object_that_no_listing_has_is_deleted_only_if_the_source_says_that_it_is_gone`, seen to fail.
