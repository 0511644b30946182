# A first attempt that woke with its node applied after its own retry

**Found by** the check of the fixes to requests.

**How it showed.** pyarrow gave up on a paused node, retried at another, and then wrote the object again. The node woke and undid that write.

**Cause.** Forked workers share invocation ids, so the fix for their dropped writes let every first attempt apply, whatever receipt it found.

**Fix.** Before a retry can succeed it leaves a mark, a receipt named by the 20 s in which it was signed. A first attempt that finds its
write's receipt looks for marks from its own signing time on. If there is one, it is treated as a retry: success if the object is still as
it would leave it, and otherwise 504. A call that was signed later is another call, and applies.

[A later fix](slow-retry-with-a-shared-id-applies-twice.md) made this half of one rule.

**Rejected.** A mark with no time: after one retry, forked workers would get 504 for minutes. The time of the receipt's write: that compares
the client's clock with the cluster's, and a delete's receipt has none.

**Cost.** One more small write for such an SDK's retry, and 16 reads of receipts for a first attempt that repeats an earlier call's id and
object. Such a call may get 504 if it is signed within 20 s of a retry.

**Test.** `a_first_attempt_that_its_retry_has_overtaken_undoes_no_later_write` in `crates/s3/tests/wire/retries.rs`.
