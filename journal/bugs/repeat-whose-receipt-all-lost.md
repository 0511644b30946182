# A repeat applied twice if every copy had lost its receipt

**Found by** the fix of [repeats after `recover`](repeats-after-recover.md), which left it open.

**How it showed.** Damage took an idempotency key's outcome from every index, or from the only one, and `recover` merged the copies. A repeat then
applied again, and undid a later put.

**Cause.** The merged range didn't know that receipts were missing, so it took the repeat for a first attempt.

**Fix.** A start that finds receipts lost notes so, until the node has run for a receipt's life. A merge of such a copy gives the range a *caveat*. While that holds,
the leader refuses each write that has an idempotency key and no receipt. So it does for a prefix delete's step, and a question for a receipt.
The caveat is filed as an anonymous receipt, so copies, splits and ageing needed no change. It holds until the first round of ageing marks it. Applying never reads it, so old and new nodes agree.

| Other option | Verdict |
|---|---|
| Only if every copy has lost receipts | A copy that lags has lost none, and still lacks the one that matters |
| Refuse after any merge, until ageing removes the caveat | It stops most clients' writes for up to 11 minutes, even if the damage was a day ago |
| End it by the time of day | That was the first fix. Clocks that jumped ahead ended it early |
| Have `recover` wait | Reads would wait too |

**A repeat that was in the log already.** One from the 30 s before the damage applied when the log was replayed, and nothing there can tell it from a first attempt. So a leader now keeps repeats out of the log
(`node/replicas/repeats.rs`). It looks for a receipt, and for an unapplied entry of that name, as a checkpoint may fall between the two. If it finds either, it proposes a barrier instead, and then reads the receipt.
Answering at once would let a deposed leader answer. A prefix delete's step is tried again instead.

**What stays open.** Until the upgrade is finished, repeats are logged as release 0.3.0 does it, and a leader of that release ignores the caveat.

**Cost.** Such a range refuses those writes for 335 s after `recover`, and for longer if its leader restarts. Its leader looks up one more row for each. Every leader looks a keyed write's receipt up twice, where it did so once. A repeat's value is no longer written.

**Tests.** `a_write_that_may_repeat_one_whose_receipt_every_copy_has_lost_is_refused_until_that_would_have_expired`, `clocks_that_jump_ahead_do_not_end_that_refusal`,
`a_repeat_from_just_before_every_copy_lost_its_receipt_does_not_apply`, `a_repeat_stays_out_of_the_log_while_its_first_write_has_yet_to_apply`, `a_repeated_step_of_a_prefix_delete_stays_out_of_the_log`, and, expected to fail, `nor_does_it_before_the_upgrade_is_finished`.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
