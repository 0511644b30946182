# A write that had got `too_many_versions` applied when it was repeated

**Found by** the round's review of the manual's caveats.

**Cause.** The refusal was an error, and only outcomes leave receipts.

**Fix.** From format 6 it is an outcome, of a write, a batch or an erasure, which becomes the error as it leaves the node. A write that leaves no receipt unless it applies, such as an upload's completion,
has its front end keep the refusal. The check of the fix found that it had missed puts that give an id.

**Cost.** Two variants and one field in format 6. A call that is to be judged anew needs a new idempotency key.

**Test.** `a_repeat_of_a_put_that_found_too_many_versions_gets_that_answer`, seen to fail. It has a put and a batch. No test fills a history behind a front end. Puts, copies, a completion and a batch were tried once on a real node.
