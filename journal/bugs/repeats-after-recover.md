# After `recover` had merged damaged copies, a repeat could apply twice

**Found by** the checks before release 0.3.0, from reading. The round's opening check of the operator's tools showed the first form.

**How it showed.**

- A conditional write or an edit that a start replayed beside lost rows got no receipt. Its repeat applied again.
- A repeated delete in the log's tail deleted again if the kept copy had lost its receipt, and so undid a later put.
- The kept copy's own receipt always won, though it had expired everywhere else and its name had been used again.

**Cause.** A receipt didn't say which entry had made it. So a merge could neither order two of them, nor tell an entry from its repeat, nor
tell a certain verdict from a guess. Withholding a guess's receipt had mended one wrong answer by causing another.

**Fix.** A receipt has an `Origin`: its entry, and whether it is a guess. A write is a guess if its key's row or its receipt may have been lost.
Applying never reads the origin, so old and new nodes still agree. In a merge:

- An entry that is later than another copy's receipt is a repeat. One that the receipt shows to have been refused is refused.
- Of two receipts under one name the later wins, but a certain one beats a guess at the same write.
- A guess goes with the row that it made. If another copy's row undoes it, so goes its receipt, and the key is named unless that copy shows
  the write to have been refused.

**Wrong guess.** Giving a guess the lowest position was the first design. It can't tell a row that came after the guess from one that undoes it.

**What stays.** If every copy has lost a receipt, nothing can know its repeat, so [it is refused](repeat-whose-receipt-all-lost.md). Receipts of earlier releases are merged as before.

**Cost.** About 10 bytes for each receipt.

**Tests.** `a_conditional_write_that_was_replayed_beside_lost_rows_keeps_its_receipt`,
`a_wrong_guess_gives_way_to_the_refusal_that_another_copy_has`, `a_merge_does_not_apply_a_repeated_delete_whose_receipt_only_others_have`,
`a_merge_does_not_apply_a_repeated_put_that_a_restart_has_replayed_without_its_receipt`,
`a_merge_keeps_the_later_of_two_receipts_under_one_name`, and those in `node/replicas/remains.rs`.
