# A slow repeat of an edit of a multipart value applied twice

**Found by** reading the fix for racing edits of such values.

**How it showed.** In a test: an append was applied, and its repeat took 700 s over its body. It was applied again.

**Cause.** While a body arrived, only the receipt of the client's own key was watched. For a value in pieces that says "too large", and
the outcome is in a later round's, which had expired when it was read.

**Fix.** A request watches all its rounds, and keeps every receipt that it has seen. That also keeps an S3 refusal for a slow repeat.

**Wrong guess.** That the first round's receipt can expire before a later one's within the promise. That takes an attempt which comes over
five minutes after the first.

**Cost.** A read for each round, while a slow body arrives.

**Test.** `an_edit_of_pieces_whose_body_outlasts_its_receipts_is_not_applied_again` in `crates/large/tests/lives/repeats.rs`.
