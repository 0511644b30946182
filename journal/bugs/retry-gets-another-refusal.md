# The retry of a refused S3 call could be refused in another way

**Found by** the first seeds that ran the front ends.

**How it showed.** A copy with `If-None-Match` got 412, its source was replaced, and its retry got 422. A put with `If-Match` got 404 `NoSuchKey` or 412, its bucket
was deleted, and its retry got `NoSuchBucket`. Neither was applied, but each was promised its first answer.

**Cause.** In format 4 a failed condition's receipt looks like that of a lost race. So an attempt that was refused for a reason of its own could not tell that the call had been decided.

**Fix.** From format 5 on, [one receipt decides a call](../one-receipt-for-a-call.md).

**Tests.** `a_refused_copy_gets_its_refusal_again_though_its_source_has_changed`, `a_failed_condition_stays_the_answer_when_the_bucket_is_gone`, and the seeds' check `another answer`.
