# Python's put of a file stored a mix, or denied its write

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A file that was rewritten in place was stored as a mix of two contents, in 4 of 10 tries. One that was replaced after a lost answer raised `Refused`, though it was stored.

**Cause.** Each attempt opened the path anew, and nothing looked for changes. The second attempt got `idempotency_mismatch`, which the client took for a verdict. It proves that an attempt has applied.

**Fix.** The command's reader of files has moved into the client, and Python uses it. After a doubt, that refusal leaves the outcome unknown.

**Cost.** A file of up to 16 MiB is read twice, and a larger one is synced first.

**Tests.** `test_a_file_that_is_rewritten_during_its_put_is_never_stored_as_a_mix`, and `after_a_doubt_only_a_verdict_from_the_log_is_a_refusal`.
