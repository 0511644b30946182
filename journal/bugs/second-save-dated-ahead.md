# A key's second save in a second was dated up to a second ahead

**Found by** a check of release 0.4.0 from outside.

**How it showed.** A scan dated `a`, saved twice, after `b`, saved later. A sync client that remembers the latest date never fetched `b`.

**Cause.** The milliseconds `.999` were the flag for a shared second.

**Fix.** From format 5 on, the flag is [a field of its own](../stamps.md), and the date is the true one.

**Test.** `a_key_that_is_saved_twice_in_a_second_is_not_dated_after_the_next_key_that_is_saved`.
