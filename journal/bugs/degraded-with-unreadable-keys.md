# The status said `DEGRADED`, or "every key can be read", beside a value with no intact copy

**Found by** the round's listing of promises, as a contradiction between two pages.

**How it showed.** A value that was damaged on all its replicas got 503. The status was `DEGRADED`, as for damage that is about to be repaired.

**The cause.** Nodes reported how many values they lacked, but not whether anyone had them.

**The fix.** A leader counts the values that two rounds of repair in a row have asked for in vain, and any such value makes the status `UNAVAILABLE`. `verify`
and `dev` go by the number of unavailable ranges now, so they still work then.

**What was rejected.** Counting on followers too. What a follower lacks may only have been overwritten since.

**What is left.** Damage counts only once a read or the scrub has found it, and a leader whose disk is too full to repair doesn't ask.

**The cost.** `oncekv status` fails until such a key is written again or deleted.

**Tests.** `the_status_is_unavailable_while_a_value_has_no_intact_copy`, `a_value_with_no_copy_is_no_reason_to_recover`.
