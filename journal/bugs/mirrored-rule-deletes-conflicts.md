# A mirrored rule deleted the target's own values

**How it showed.** The mirror said that the target keeps a key, and seconds later the `expire` that it had copied deleted that key.
A rule that `recover` brought back at the source took the last copy of a lost write in the same way.

**Cause.** Rules were copied first, whatever the target held.

**The fix.** A rule that deletes sooner waits until its prefix is empty, or a later pass has found no conflict. A bucket's rules don't land on a bucket of the target's own.
Removing an exemption counts too. Longer prefixes are copied first, or a shorter one's rule would hold for their keys meanwhile.
A mark in the rule that spares the site's earlier values was rejected: after a backup and a restore, nothing tells those from copies.

**Tests.** `a_rule_that_recover_brings_back_at_the_source_takes_no_last_copy_from_the_target` and
`a_rule_that_deletes_is_copied_only_once_the_target_has_no_value_of_its_own_there`.
