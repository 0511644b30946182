# An owner could replace an admin's history rule

**Found by** the review of the promises that release 0.7.0 had weakened.

**How it showed.** By reading. An `owner` can set no rule, but could make its prefix a copy of a cluster with no rules, and promote that. Nothing was kept there from then on.

**Cause.** A copy's rules replace the prefix's, whoever runs it.

**Fix.** A rule that an owner's copy has brought is marked, and the lock remembers the admins' rules that it has replaced. An owner's unlock lengthens each rule under which a key would keep less than by those, or by a wider one (`access/src/histories.rs`), and the command says so. It takes the longer time and the shorter period. Where the source has no history there is no time limit, as the source would destroy none of its versions either.

Three other rules were weighed. Refusing the settings would stop a mirror, and leave the source with no copy. Putting the admin's rule back as it was could destroy versions that the source had kept. Refusing the unlock was the first fix, and [left clusters locked](owner-s-restore-locks-the-cluster.md).

**Cost.** Rules that release 0.7.0 has copied count as an admin's. Expiry is not protected, as any writer can give its values their own.

**Test.** `an_owner_s_promotion_keeps_as_much_history_as_an_admin_s_rule_and_the_source_did`.
