# Two rounds of ageing met, and ended receipts early

**Found by** a later check of the core. Release 0.3.0 passed its script.

**How it showed.** With one node dead, the link between the other two failed twice. Keyed puts got 504, and committed once it was back. A repeat 235 s after
the first attempt applied again, and undid a later put.

**Cause.** A round falls due a lifetime after the last began, or after its last step applied. A step that waited in the log moved neither time. So the next round
began behind it, and removed what it had marked a moment before. The wait for a majority, which the fix of [a full index](index-fills-the-disk.md) had added, made that
less than a lifetime after a write's first attempt.

**Fix.** No round begins while a step is in the log and not applied. That step starts the next lifetime when it applies.

**Rejected.** Counting from a step's proposal. A receipt would last from its first attempt, but could still go just after its write commits.

**Cost.** None.

**Test.** `a_receipt_lasts_though_two_rounds_fell_due_before_its_write_committed`.
