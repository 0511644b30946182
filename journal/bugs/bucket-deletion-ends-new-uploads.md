# A bucket's deletion ended the uploads of its successor

**Found by** the round's opening check of S3 and large values.

**How it showed.** A bucket with 1,050 open uploads was deleted and made again. The new one listed the old uploads, and its own upload lost
its parts.

**Cause.** Uploads were dropped by the bucket's name, one at a time, after that name was free again.

**Fix.** An upload's record has its bucket's time of creation, and no request or listing finds it in another bucket. The deletion drops only
its own bucket's uploads, 16 at a time, and waits for that for at most 2 s.

**Rejected.** Dropping the uploads before the bucket goes: a put can still make the deletion fail then.

**Cost.** A listing of uploads reads once more for each folder. An upload that 0.3.0 began has no such time, and belongs to any bucket of
its name.

**Tests.** `a_bucket_that_is_made_again_has_none_of_the_uploads_that_the_old_one_left`.
