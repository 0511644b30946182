# A read-write key could end a bucket's versioning

**How it showed.** It removed the bucket's record with a mirror's request, and made the bucket again. That dropped its rules, and the next put kept nothing.

**Cause.** That request asked only for the right to create and delete the bucket.

**The fix.** Parting a bucket from its rules takes an admin, as a mirror's change of rules does.

**Test.** `test_only_an_owner_destroys_a_version_through_either_api`.
