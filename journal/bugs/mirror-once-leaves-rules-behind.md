# `mirror --once` succeeded without the rules

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The target lacked 3 of 4.

**Cause.** It ignored the rules that still waited for a pass, and those whose swap had lost a race.

**Fix.** It goes on with passes until each rule is copied or is a conflict.

**Test.** `once_ends_only_when_the_target_has_the_rules`.
