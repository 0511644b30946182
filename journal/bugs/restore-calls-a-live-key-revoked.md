# A restore called a live access key revoked

**Found by** a check of the fixes to copied rules, before their release.

**How it showed.** After the backups of two clusters, it told the operator to revoke the first one's keys.

**Cause.** An earlier fix judged the keys by any later chain, since a backup didn't name its cluster.

**Fix.** A backup of the whole cluster now does. Another cluster's says nothing of the noted keys, unless it shares some.

**Test.** The end of `a_standby_s_restore_fails_while_it_has_an_access_key_that_its_source_has_revoked`.
