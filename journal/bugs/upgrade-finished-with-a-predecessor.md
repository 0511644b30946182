# A predecessor with which the upgrade was finished keeps the name

**Found by** a later check of the fixes to folders and rescues. It is still open, and came with [the rule for doubtful dates](slow-clock-successor-written-off.md).

**How it shows.** Every clock is right. A machine is replaced during the upgrade, and the successor takes writes and goes down. Its predecessor is switched on, and `finish-upgrade` runs.
The successor returns, and is written off. So it is if it first works for a while, and later starts while the predecessor is at work. No write was lost in three runs:
the predecessor was let in as an old disk, and caught up.

**The cause.** The predecessor joined before the successor, and was confirmed after it. Those are also the dates of a real member, and of a predecessor whose clock was fast.
`Card::spans` can't tell which is which, so the later format stays, and then the process that is at work.

**Why it is left.** Going by rank there lost acknowledged puts when a clock was wrong. Here, writes are at risk only if two predecessors return at once,
which is the known issue of two old disks.

**Tests.** Two are expected to fail. `nor_one_that_was_down_while_it_returned_and_ended_that_upgrade` passed before that rule, which had wrongly replaced it with a weaker one.
`a_successor_keeps_its_name_though_the_upgrade_was_finished_with_its_predecessor` is for a successor that has since linked.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
