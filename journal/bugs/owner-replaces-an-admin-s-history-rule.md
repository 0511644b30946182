# An owner could replace an admin's history rule

**Found by** the review of the promises that release 0.7.0 had weakened.

**How it showed.** By reading. An `owner` can set no rule, but could make its prefix a copy of a cluster with no rules, and promote that. Nothing was kept there from then on.

**Cause.** A copy's rules replace the prefix's, whoever runs it.

**Fix.** A rule that an owner's copy has brought is marked, and the lock remembers the admins' rules that it has replaced. Only an admin may unlock a copy under which any key would keep less than by those, or by a wider one (`access/src/histories.rs`). The mirror says so while it runs.

Two other rules were weighed. Refusing the settings would stop a mirror, and leave the source with no copy. Putting the admin's rule back at the promotion could destroy versions that the source had kept.

**Cost.** Rules that release 0.7.0 has copied count as an admin's. Expiry is not protected, as any writer can give its values their own.

**Test.** `only_an_admin_promotes_an_owner_s_copy_that_keeps_less_than_an_admin_s_rule_did`.
