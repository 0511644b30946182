# pyarrow's slow retry applied twice

**Found by** the check of the fixes to requests.

**How it showed.** The answer to a put of 9 MiB was lost. The retry arrived at once, its body took 690 s, and it undid a later put. By
reading, so could a copy or a short put. A copy onto itself had no guard at all, and a retried copy whose source had gone got 404.

**Cause.** For an SDK whose ids may repeat, a receipt's name had the ETag in it. So it was read only after the body, when it had expired.

**Fix.** The name is made from the id and the headers alone, and is looked up when the request arrives. The first write goes under it.
Every other attempt leaves a mark and then looks for the other kind: `crates/s3/src/once/shared_ids.rs` has the table. A retry that is
turned away leaves a mark for the SDK's next attempt, since the receipt may be gone by then.

**Fixes that failed.** The first one added a third kind of mark, for puts of 1 MiB or more, at the cost of a write for each. It left
copies and shorter puts open. The second dated a turned-away retry's mark by the client's clock. After a slow attempt the SDK sets
its clock ahead by half of that time, 344 s here, and its next one missed the mark. So it now goes by the cluster's. Having each retry take the names of all earlier attempts needs no reads, but makes 16 writes of each
retry, and so feeds an overload. Refusing every slow retry would stop one whose first attempt never arrived, for good.

**Cost.** A retry makes 24 reads of receipts when it arrives, and 22 more and a small write before it succeeds. A first attempt makes one
read, as before, unless another call has its name. Forked workers' bodies of one size share a name if their headers have no digest. Then
a retry gets 504 even if its own first attempt never arrived.

**What stays open.** A first attempt that a proxy sends twice. The second sending has the same bytes, signature and date as a forked
worker's call in the same second, and that must apply. No rule can tell them apart.

**Tests.** `crates/s3/tests/wire/shared_ids.rs`, whose last test is expected to fail;
`a_retry_under_an_id_that_may_repeat_does_not_apply_again_if_its_body_outlasts_the_receipt`; and the fault scenario `shared-ids`, which fails if a taken name goes unseen.
