# A restore into release 0.5.0 failed for values that would never expire there

**Who found it.** The round's fourth check of backups.

**How it showed.** The restore said that a value would expire early. Its given date was before the rule, so that release spares it.

**Cause.** Two optional times were compared with `<`, so never counted as soonest.

**Fix.** It asks `if_sooner`, as the comparison of rules does.

**Test.** `a_restore_fails_if_a_node_of_release_0_5_0_would_expire_an_imported_value_early` had just this value, and so expected the wrong failure. It now has a second that would go early, and only that one may count.
