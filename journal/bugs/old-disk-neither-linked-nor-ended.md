# A node on an old disk was neither linked to nor turned away

**Found by** seeds 31733 and 57544 on `a7e1cbdf`.

**How it showed.** n2's disk is replaced in format 4, the upgrade is finished, and the first disk comes back just as the other nodes reboot. n2 and its peers each log that they
wait for the other side, and the system range stays down for ever.

**Cause.** A folder that has missed format 5, and is not on record, was told to end only by a judge that placement had just answered. Placement needs the system range, whose
rebooted voters wait for an answer under n2's name.

**Options.** To let the folder link would bring back the stale reads from two such folders. To end it at once would let a judge that has just started with an old record end a member's own
disk from before the upgrade, which can catch up.

**Fix.** A judge that has run for 15 s goes by the record that it has. If that is wrong, the folder is still an old copy, and it gets no mark. Its exit tells the operator what to do.

**Test.** `a_disk_that_was_replaced_before_the_upgrade_is_turned_away_though_the_system_range_waits_for_its_name`.
