# Suspending a bucket's versioning turned off the history of a shorter prefix

**Found by** a check of rules and S3's versioning. 0.5.0 has it too.

**How it showed.** Under `rule set --all --history`, a suspended bucket kept no value, and its first put destroyed a version that the rule had kept.

**Cause.** `Rules::keep` used the lookup that shields a bucket's versions from a shorter rule's `for`.

**Fix.** It asks for the key's rule, of whatever prefix. Such a bucket now keeps every version, which costs space.

**Test.** `a_versioned_bucket_keeps_all_whatever_other_rules_say` had asserted the old result, and now asserts the new one.
