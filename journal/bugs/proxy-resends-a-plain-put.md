# Behind nginx, our own client's plain put applied twice

**Found by** the round's second check of the clients.

**How it showed.** A put applied, another client saved the key, and the first node's connection broke. nginx sent the same bytes to the next node, and that undid the later save.

**Cause.** Both copies said `Oncekv-Attempt: first`, and a leader looked only resends up. We had fixed [the same for S3](proxy-resends-a-first-attempt.md), and not looked here.

**Fix.** A first attempt that shows signs of a proxy leaves a receipt, by the test that S3 uses. And a leader looks every first attempt up in its memory, for a proxy that shows none.

**Rejected.** The lookup alone. At full speed the memory covers one second, and a restart empties it. Nor may the lookup go by the hash alone: at 400,000 puts a second, two of them would collide about once in 30 years, and one would be dropped. So the time must match too.

**Left.** If the second node refuses with 503 or 429 until the client gives up, the client may call an applied write not applied. Eight tries did not show that. The manual says to let no proxy repeat a write.

**Cost.** One lookup in a hash map for each plain put. Through a proxy, plain writes cost what those with a stored record do.

**Tests.** `a_first_attempt_that_a_proxy_sends_twice_applies_once` and `a_first_attempt_that_a_proxy_repeats_after_a_restart_applies_once`, both seen to fail.
