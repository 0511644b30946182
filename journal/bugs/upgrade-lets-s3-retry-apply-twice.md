# During an upgrade, an S3 retry applied twice

**Found by** a later check of the operator's tools.

**How it showed.** One attempt went through a node of 0.3.0, and the other through one of 0.4.0. The retry undid a later put. So it did with
both through a new node that had no replica of the range.

**Cause.** The releases named the receipt differently: 0.3.0 by the bare id or key, and 0.4.0 by a digest of that and the request. And
where an old replica couldn't show a receipt, the new node wrote with no key at all.

**Fix.** Front ends know the active format. Until it is 4, they write under the bare id or key. A retry always
looks under both names, so it may straddle `finish-upgrade`. Where no receipt can be read, the write goes under the name all the same, and
succeeds only if the object is then as it would leave it.

A later check of the clients found the same, and two more effects of receipts that can't be read. The repeat of an applied edit of a
multipart value got 429 or 413, so such edits now wait for format 4. A completion that overlapped another got 404, and now gets 409.

**Rejected.** The bare id for good: forked workers' writes to one object would all share it, and their retries would get 504. Treating
the id just as 0.3.0 does until then: forked workers' writes would be dropped.

**Cost.** Until the upgrade ends, some writes get 504 where they would get their first answer. A copy's `Idempotency-Key` works as in
0.3.0 until then. Afterwards such a copy makes one more read, for a receipt under its bare key.

**Tests.** The first two in `crates/s3/tests/wire/outlooks.rs`.
