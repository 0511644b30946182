# A stored key's write got 503 just after a cut had healed (open)

**Found by** the last run of the round's opening cases, in the set-up of the one for [revoked writes](../../docs/security.md#when-a-change-takes-hold).

**How it shows.** Three of seven nodes are cut off for some seconds. Once the status is healthy again, a new key puts through one of them, and gets 503. In the one run that was timed, that lasted 0.8 s.
It stopped that case in 5 of 8 runs on `d1928c4` and `59d2861`, and in none of 9 on `09c584c` and before. So it may have come with a commit between them. No revoked write applied in any run.

**The cause** was not traced, and no fix was tried. It has no test yet.
