# After a suspension, a rule destroyed a version

**Found by** the round's opening check of rules, versions and S3.

**How it showed.** Under `--every 1d`, a put destroyed a version from before versioning was suspended.

**Cause.** `Rules::keep` let a rule's `every` come before `Suspended`.

**Fix.** No `every` counts in a bucket that has had versioning.

**Cost.** Such a folder keeps all its versions.

**Tests.** `no_rule_thins_out_the_versions_of_a_suspended_bucket`.
