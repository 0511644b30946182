# A backup or a mirror could bring a bucket's policy before format 7

**Found by** a cluster with one new node and two of release 0.6.0.

**Cause.** Only `PutBucketPolicy` looked at the format. The new node served the objects to anyone, the others refused, and their next change of any bucket dropped the policy.

**Fix.** Records from outside are refused with 409 if one has a policy, until format 7 is active.

**Test.** `no_backup_or_mirror_brings_a_policy_before_format_7`.
