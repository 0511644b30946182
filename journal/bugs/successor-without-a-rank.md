# After the upgrade, a successor that had lost its rank was still written off

**Found by** a later check of the fixes to folders, lineages and parking.

**How it showed.** A successor went back to 0.3.0 and forward, which drops its rank. After `finish-upgrade`, its predecessor was switched on while it restarted. The successor was written off.

**The cause.** The later format [counted first](predecessors-accept-each-other.md), but a predecessor that is let in learns the format. Then its rank won.

**The fix.** Format 4 becomes active only once every member has stored that it is required. A folder that stores that step, or joins later, notes that it is *confirmed*. A predecessor skips the step.
Of two different folders, a confirmed one wins. That also orders two folders from before 0.4.0. No earlier release opens a confirmed folder, so none drops the note.

**What was rejected.** A new rank at that step: peers' records would have the old one, so only the time of day would order the next successor.
Comparing copies of one folder by it: an older copy may have taken the original's place.

**Wrong guesses.** At first the format still counted before that, though a successor may stop before it has heard that the format is active. And the real processes
still failed then: the rule for [a holder that can't be called](unreachable-successor-flaps.md) compared ranks alone. It now goes by the same order.

**The cost.** One byte in the identity and in the greeting.

**Tests.** `nor_once_the_predecessor_has_been_let_in_and_has_learnt_of_format_4` and `a_folder_is_confirmed_only_if_the_end_of_the_upgrade_waited_for_it`.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
