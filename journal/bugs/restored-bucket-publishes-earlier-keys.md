# A restored bucket published the keys that were under its name

**Found by** reading, during the repair of the fix for buckets that follow a chain.

**How it showed.** A cluster had `docs/pay`, and no bucket. A restore added the backup's public bucket `docs`, and anyone could then read that key.

**Cause.** Only the buckets that both had were compared.

**Fix.** The restore stops before it changes anything, if the cluster has values under the name of a new bucket with a policy.

**Cost.** One scan for each such bucket. A key that a client writes just after that scan is still opened.

**Test.** `a_new_bucket_s_policy_opens_no_key_that_was_under_its_name`, seen to fail.
