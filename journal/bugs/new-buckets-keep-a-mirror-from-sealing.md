# A mirror sealed nothing while buckets kept being created

**Found by** the round's check of the fixes to copies. Release 0.7.0 doesn't have it.

**How it showed.** With the source 80 ms away, five new buckets a second raised the lag from 1.3 s to 12.6 s, in a run of 15 s.

**Cause.** A cut counted only if the source's settings were equal before and after it.

**Fix.** They may differ by new buckets that have no policy and no rule that deletes. The seal has the later ones.

**Cost.** A seal may have a bucket that was created just after its cut. Rules or policies that change several times a second still hold a mirror up.

**Test.** `a_mirror_seals_although_a_bucket_is_created_beside_each_cut`, and `a_cut_may_fall_beside_a_new_bucket_but_not_beside_a_new_policy_or_rule`.
