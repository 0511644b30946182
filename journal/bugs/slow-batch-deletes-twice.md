# The repeat of a batch of deletes applied again if its body was slow

**Found by** a later check of the clients.

**How it showed.** A keyed `POST /v1/delete` was repeated with a body that took 750 s. It deleted a put that had followed the first attempt.

**Cause.** Other requests read their receipts while the body arrives. A batch can't, since its body names the keys. By reading, S3's
`DeleteObjects` had a smaller gap: it checked only the age of its own signature, and a retry is signed anew.

**Fix.** The rule of the other requests holds for these too: one that has not looked within 35 s of its arrival gets 503. A receipt outlasts the
five minutes for attempts by that much.

**Rejected.** Checking `Date` again after the body. Each attempt has its own, so one that comes after four minutes could take five more.

**Cost.** A keyed batch must be sent in 35 s. A thousand of the longest keys need 30 kB/s.

**Tests.** `a_batch_whose_body_may_have_outlasted_its_receipts_deletes_nothing`, for each API.
