# Two mirrors in opposite directions rewrite both sites' rules in every round

**Found by** the round's second check of the operator's tools.

**How it showed.** One prefix was mirrored from the first site to the second, and another from the second to the first. With no client, each site's table of rules was written 26 times in ten seconds, without end.
So the sites are always within 10 s of a change of rules, which is the condition of a known outage.

**Cause.** `Rounds::end` (`copy/src/rounds.rs`) copies the settings whenever their digest differs, and that covers `serial_floor`. Each write of a site's table raises its floor, and so makes the other mirror write.

**Open.** `cases/opposite-mirrors-rewrite-rules-for-ever.py` shows it.
