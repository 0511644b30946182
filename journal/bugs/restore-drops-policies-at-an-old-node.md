# A restore through a node of release 0.6.0 dropped buckets' policies, and said nothing

**Found by** reading, before the release of policies.

**Cause.** A node of this release refuses a policy before format 7. One of 0.6.0 ignores the field that it doesn't know. No later restore changes a bucket that exists, so the policy was gone for good.

**Fix.** `restore` looks at the cluster's format itself, and refuses before it changes anything. With `--partial` it leaves the policies out, and says how many.

**Test.** `a_restore_into_the_last_release_refuses_a_backup_whose_policies_that_would_drop`.
