# A full standby whose rules had changed couldn't end a restore

**Found by** reading, in the round's last check.

**How it showed.** An increment of deletes was staged, and never installed, so nothing made room.

**Cause.** A seal first stores the present settings, and a full cluster refuses that.

**Fix.** If only removals are staged, they are sealed under the earlier settings, which have served those rows already. The new settings follow once there is room, for which the command waits 20 s. Until then a promotion warns.

**Cost.** An increment that adds values still needs room for them and for the settings.

**Test.** `a_full_standby_installs_an_increment_s_deletes_and_then_its_rules`.
