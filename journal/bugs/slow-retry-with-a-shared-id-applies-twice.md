# pyarrow's slow retry applied twice

**Found by** the check of the fixes to requests.

**How it showed.** The answer to a put of 9 MiB was lost. The retry arrived at once, its body took 690 s, and it undid a later put.

**Cause.** For an SDK whose ids may repeat, a receipt's name has the ETag in it. So it was read only after the body, when it had expired.

**Fix.** Such a put of 1 MiB or more leaves a mark before its write, named by its id and size. A retry looks for it when it arrives and while
its body does. If the mark was there and has gone, the retry gets 504, and leaves a new one for the SDK's next attempt.

**Rejected.** Refusing every slow retry: on a slow link, one whose first attempt never arrived could never succeed. Naming the receipt
without the body: forked workers' different writes would share it.

**Cost.** One more small write for each such put.

**Still open.** Copies and shorter puts leave no mark. Nor is an attempt covered that begins over five minutes after the write.

**Test.** `a_retry_under_an_id_that_may_repeat_does_not_apply_again_if_its_body_outlasts_the_receipt` in `crates/s3/tests/wire/retries.rs`.
