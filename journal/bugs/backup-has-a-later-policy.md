# A backup had a later policy than its keys

**Found by** the round's opening check of copies.

**How it showed.** While a backup saved its only part, a client deleted a private object, and then made the bucket public. The restored cluster served the object to anyone. A single archive had the same gap, for some milliseconds.

**Cause.** The buckets were read after the scan had begun, and only the rules were compared with those from before.

**Fix.** Policies and CORS rules must be the same just before and after a scan opens. A lone part takes too long for that to prove anything, so a cluster that has any gets a closing archive, unless no key has changed. A bucket that was deleted meanwhile comes back without its policy.

**Test.** `a_backup_has_no_policy_that_was_set_just_after_its_point`, seen to fail.
