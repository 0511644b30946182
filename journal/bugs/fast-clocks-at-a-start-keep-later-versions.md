# A start with fast clocks kept all later versions until that date

**Found by** the round's last check of the core, as a regression of [the fix for late commits](late-commit-shortens-a-versions-life.md).

**How it showed.** Nodes were killed beside writes, and started with clocks a day ahead. Those were set right within seconds. Under `--for 8s`, no version that was replaced from then on went before the next day.

**Cause.** A leader that starts applies its last entries, and so saw them commit a day late. Its note covered each write with a time between that of the late one and the commit. With the clocks set right, that was a day of writes still to come.

**Fix.** A note covers the late write and the second after it, and gives their delay. Another late write gets another note. The stored fields are the same.

**Not done.** The delay could be measured by the calendar, which follows no leap. But that misses an outage of all machines too, and the version would go early once the clocks were accepted.

**Cost.** The versions that the last writes before such a start replaced still stay until the wrong date, like those that fast clocks replace: the leader can't tell that from a long outage.
A version can stay a second longer than before, or by the length of a stall whose notes were joined.

**The rest is fixed from format 7 on.** [Each replica's own notes](late-commit-shortens-a-versions-life.md) would have made it worse, since all of them replay. But those notes are no part of the log, so they can be
changed: nothing that a replica has applied can commit later than now. Each second it cuts its notes to the calendar's present, with any outage that an admin may yet accept. So a fast clock delays nothing once it is right.

**Test.** `a_start_with_fast_clocks_delays_no_version_once_they_are_right`.
