# An owner's restore could leave the whole cluster locked

**Found by** the round's check of the last fixes to copies.

**How it showed.** An admin had restored a backup, and its increment had a shorter history rule. An `owner` restored that, without `--standby`. The command failed, and all writes got 409 `is_copy`. Neither a second run nor `--promote` helped with that key. Release 0.7.0 ends such a restore.

**Cause.** A restore locks the prefix and installs the rules, and only its unlock asks whether they need an admin.

The same refusal left both sites locked after an `owner`'s `--switch` with release 0.7.0.

**Fix.** No unlock is refused for its history. An owner's [lengthens the rules](owner-replaces-an-admin-s-history-rule.md) instead. A check before the lock would not have helped the commands of release 0.7.0.

**Cost.** The cluster's rules then differ from the backup's, so later increments name them until an admin sets them.

**Test.** `an_owner_s_restore_of_a_shorter_history_rule_keeps_the_admin_s_and_leaves_no_lock`, and the end of `an_owner_s_promotion_keeps_as_much_history_as_an_admin_s_rule_and_the_source_did`.
