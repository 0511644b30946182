# A refused copy or completion applied when it was repeated

**Found by** reading, while the same bug of conditional puts was fixed.

**How it showed.** A keyed copy got 404 or 412 for its source. The source was then written, and the repeat copied it. So did a completion
whose condition or part had become fit.

**Cause.** These refusals came before any write, so they left no receipt.

**Fix.** Such a refusal takes the call's first open round, with a put that can't apply and whose body names the error. No attempt can write
after that, and each gets that error. A completion writes under its upload's name, which separate calls share. So its refusal is kept under
the call's own key, and read just before the write.

**Rejected.** Keeping a completion's refusal under the upload's name: a client that mends a part and completes again would be refused too.

**Cost.** A small write for each such refusal, and a read for each keyed completion. A keyed completion that was signed over five minutes ago
is refused, like any keyed call.

**What stays open.** Two attempts at one completion that run
at the same moment are each judged by themselves.

**Tests.** `crates/s3/tests/wire/refusals.rs`.
