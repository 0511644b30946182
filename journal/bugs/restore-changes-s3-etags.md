# A restore changed the S3 ETag of each object that was put through HTTP or edited

**Found by** a check of the operator's tools under faults, in release 0.5.0.

**How it showed.** 20 of 20 answered 412 to their own ETags.

**Cause.** Such an ETag is made from the value's first version, and a value that no rule had touched was restored without that.

**Fix.** From format 6, such an object is restored with it, if its bucket is there.

**Cost.** Its range then counts as one that has kept versions, so backups of changes list all its keys.

**Test.** `a_restored_object_that_was_put_through_http_keeps_its_etag_in_s3`.
