# Expired access keys blocked new ones

**Found by** giving each session of an application a short-lived key.

**How it showed.** After 1,000 keys no new one could be made, though all had expired.

**The cause.** An expired key stays listed until it is revoked, and counted towards the limit.

**The fix.** A new key that would pass the limit takes the place of the key that expired first. To drop all expired keys at once was simpler. But an operator looks in the list for why a client is refused,
and clocks that are wrongly ahead would then destroy every key that has an expiry.

**Test.** `a_full_table_gives_up_the_keys_that_expired_first_and_no_live_one`.
