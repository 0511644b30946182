# A mirror never followed a lifted expiry

**Found by** the round's third check of the operator's tools.

**How it showed.** `trash/` had `--expire 10s --for 30d` and steady puts, and its rule was removed. 95 s later the target still had the old rule, and lacked 552 of 552 keys.

**Cause.** A circular wait, which one of our fixes had brought. The change keeps fewer versions, so it waited for a whole pass. Meanwhile the old rule expired keys at the target, which left each pass unsettled.
After a minute those keys were conflicts, and the rule waited for those.

**Fix.** While a change waits, the target gets a setting that keeps what either would, with no limits of time (`Verdict::bridge_withheld`).

A bucket's versioning comes without its lifecycle in the same way; our first fix had left that out.

**What the fix broke.** [It could hide a rule of the target's own](bridge-hides-the-targets-own-rule.md).

**Test.** `a_lifted_expiry_ends_at_the_target_though_the_rest_of_the_change_waits`.

**Cost.** Under a change that waits for conflicts, the target keeps versions without end, until those are settled.
