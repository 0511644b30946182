# A chain's new policy published objects of another restore

**Found by** the round's check of the last fixes to copies.

**How it showed.** Private files were restored with `--into` into a bucket that followed a chain. The next increment brought a policy, and anyone could read them. A client's put holds such a policy back.

**Cause.** `has_own_objects` takes every value with a given date for the chain's.

**Fix.** Among other keys, no bucket gets a new policy. To tell the chain's objects from others takes its whole listing, and an increment may list only changes. The scan of the bucket is gone.

**Cost.** The operator must set a new policy there by hand, as with release 0.7.0. The restore names the bucket.

**Test.** `among_other_keys_a_bucket_loses_its_policy_with_its_chain_but_gets_no_new_one`.
