# A rule was copied without the versioning or the exemption that shielded some keys

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** With a bucket that was there already, a restore left 0 of 40 versions, and a mirror 0 of 20 objects. A standby where a client had written one key lost 20 exempt ones. All succeeded.

**Cause.** Each record was judged alone. The shield was left out for the bucket's date, or for the client's value, and the wider rule was still copied or kept.

**Fix.** One judge of whole tables. A bucket's rules are tied to the target's bucket, and a change that deletes nothing is always made. See [the decision](../copied-rules.md).

**Test.** `a_bucket_that_is_there_already_gets_the_versioning_and_the_exemption_that_shield_it` and `a_standby_gets_an_exemption_though_a_client_has_written_there`.
