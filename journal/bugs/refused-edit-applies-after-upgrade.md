# An edit that got 413 applied when it was repeated after `finish-upgrade`

**Found by** reading [the fix](upgrade-lets-s3-retry-apply-twice.md) that made edits of values in pieces wait for format 4.

**How it showed.** An append with an idempotency key got 413 in format 3. Its repeat, just after the upgrade, got 200 and changed the value.

**Cause.** The leader's "too large" is the answer in format 3, and only the first of several rounds in format 4. Each attempt judged that by the format of its own time. So a node
that was late to hear of the upgrade could also give 413 for an edit that another node had applied.

**Fix.** The first round's receipt decides. It has a digest only if it was made in format 4.

**Rejected.** Recording the refusal in the second round too: a node of 0.3.0 doesn't, and it may have answered just before it was upgraded.

**Cost.** One more read for a keyed edit of a value that is in pieces, or too large.

**Tests.** `so_does_one_that_was_refused_before_the_upgrade_was_finished`, and the end of `an_edit_of_pieces_whose_body_outlasts_its_receipts_is_not_applied_again`.
That one now puts its store in format 3 too, and not only its front end.
