# A promotion freezes an expiry that both sites have

**Found by** the round's second check of the operator's tools.

**How it showed.** Both sites had `rule set --all --expire 5s`, and `docs/` was mirrored and switched. An admin then lengthened that rule to 30 days at both.
A new key under `docs/` was deleted within seconds: the promotion had set the old rule on `docs/`. A switch back sets it at the first site too.
The manual says that a promotion sets no rule if the prefix inherits the same at the target.

**Cause.** `unlock` (`access/src/locks.rs`) compares the two rules with their dates and serials, which differ between any two sites. The rule that it sets
is marked `is_inherited`, but only a later copy looks at that mark. A change of the wider rule doesn't reach it.

**Fix.** The promotion still sets the rule, since only the source's date spares the right values. But if that rule has the times of the site's wider one, each change of the wider one now changes it too, in the same write (`follow_shorter_prefixes`). It goes once the wider rule has no expiry.

**Cost.** `rule show` still lists it on the prefix.

**Test.** `a_promoted_prefix_follows_a_wider_expiry_that_both_sites_had_and_keeps_its_source_s_date` (`access/src/locks.rs`).
