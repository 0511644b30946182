# A switch of a prefix inside a bucket left both sites locked

**Found by** a test of the new copies, before their release.

**How it showed.** The target's bucket lacked the source's versioning, so the last step of the promotion refused. With the source dead, nothing showed what to set. A bucket that had more versioning could never be made equal.

**Cause.** Only the unlock compared the buckets.

**Fix.** Each round compares them and warns, and `--once` fails, and so a switch does before it locks anything. The refusal names the settings. More versioning is allowed.

**Test.** `a_prefix_inside_a_bucket_is_not_switched_until_the_target_s_bucket_has_the_same_versioning`.
