# A JSON array passed for a bucket's policy

**Found by** sending malformed policies.

**Cause.** `serde` reads a struct from an array of its fields, too.

**Fix.** The document and each statement must be objects.

**Test.** `a_policy_that_says_anything_else_is_refused`.
