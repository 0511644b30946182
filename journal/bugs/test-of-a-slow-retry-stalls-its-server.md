# A test of a slow retry stalled its own server

**Found by** CI, twice: `a_retry_under_an_id_that_may_repeat_does_not_apply_again_if_its_body_outlasts_the_receipt` got 503 for 504.

**Cause.** The test was wrong. It lets the simulated cluster's receipts expire on the thread that also runs the server, which takes seconds on a busy machine. A server that has stood still
with a body in hand refuses that as overloaded. With 3.5 s added there it failed each time, and with 2 s it passed.

**Fix.** The server's clock stands still meanwhile. The test asserts what it did, and passes with 12 s added.
