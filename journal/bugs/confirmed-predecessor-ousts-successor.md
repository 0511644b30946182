# A predecessor that counted as confirmed had its successor written off

**Found by** a later check of the fixes to names and folders. The first two forms came with `a3dcea0`.

| How it showed | Cause |
|---|---|
| A machine died just after it had taken `finish-upgrade`, was replaced, and was switched on again | A folder was confirmed once format 4 was required, and that counted first even in format 3 |
| A successor joined after the upgrade through a forgotten node that had missed it | It took format 3 from that node, so it was never confirmed |
| A successor that had joined under 0.3.0 couldn't be called. It and its predecessor flapped | Only a higher rank counted for a process that answers no probe |

We then tried the second form with two names. Both successors were written off, and 21 of 21 acknowledged puts were lost, in both runs. With the fix, none was.

**The cause.** To be confirmed says that a folder had its name at one time. The flag didn't say when, and was taken to hold against any other folder.

**The fix.** A confirmation has a date, which stands in for a rank where one of the two folders has none. Two ranks are always compared as they are. A folder that joins
in format 4 gets the highest date, so the usual replacement depends on no clock. Until one of the two has format 4 active, the process at work stays, as before `a3dcea0`.
A process that can't be called is now heeded at equal dates too, if the two folders are known to differ. Its uptime is brought up to date, or two judges could oust both.

| Other option | Verdict |
|---|---|
| Give a folder a rank when it is confirmed, and drop the flag | One number, but a node takes no hearsay about a peer that is up. So members would hand the old rank to a successor, and every replacement after an upgrade would depend on clocks |
| Confirm a joiner when it first hears of format 4 | It may restart before that, and the first form stays |
| Let a successor name the folder that it replaces | A stale member, or one of 0.3.0, may not know that folder |
| In doubt, end the loser without writing it off | Its supervisor starts it until [it gets the name](replaced-folder-takes-name-back.md) |

This fix brought [two new bugs](slow-clock-successor-written-off.md). The rule for equal dates is undone, and two ranks no longer always decide.

**The cost.** Nine bytes in the identity and the greeting, in place of one. Clocks now order a confirmed folder without a rank and a namesake that joined in format 3.

**What is left.** If that namesake's clock was behind by more than the time between the two, it loses. A predecessor that is let in while its successor is down, and with
which the upgrade is then finished, keeps the name. It looks just like a successor that joined under 0.3.0.

**Tests.** Those in `crates/host/src/peers/succession.rs`, where the one with a slow clock is expected to fail.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
