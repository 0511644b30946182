# A predecessor's rank, or its uptime, had its successor written off

**Found by** a later check of the fixes to peers and admission. Both forms came with [`ff00377`](confirmed-predecessor-ousts-successor.md), and no release had them.

| How it showed | Cause |
|---|---|
| Two successors joined with slow clocks through a member on 0.3.0, which hands on no rank. After `finish-upgrade` their predecessors were switched on and ousted them. With the third node down, 20 of 20 acknowledged puts were lost | Two ranks were compared as they are, though one folder was confirmed and the other had never heard of format 4 |
| Before `finish-upgrade`, a successor from 0.3.0 restarted while its predecessor was on. That one could call, and not be called. The successor was written off | A process that answers no probe was heeded at equal dates, so the longer uptime won |

**The fix.** Dates decide in fewer cases. Otherwise the later format does, then being at work, then the date. For two different folders:

| One | The other | Who stays |
|---|---|---|
| Format 3 | Format 3 | The one at work, then the later date, then by uptime |
| Format 4 | Format 3, not confirmed | The first, with any clocks. The other has taken no write since the upgrade was finished. **New** if the first is confirmed |
| Format 4 | Format 3, confirmed | The later date, unless the next row holds |
| Has a rank, and was confirmed later | Format 4, not confirmed, with a rank between those two | The later format, then the one at work, then the higher rank. **New:** one clock was wrong, and nothing shows which |
| Format 4 | Format 4, otherwise | The later date |

A date is the rank if both have one, and otherwise the confirmation, if any. A process that answers no probe is heeded only if its date is later, as before `ff00377`.

| Other option | Verdict |
|---|---|
| Always date a folder by its confirmation | The successor's clock may be slow then too. And a slow successor that joins through a stale node would lose while it is at work |
| Let the process at work stay whenever only one is confirmed | With right clocks, a successor that joined through a stale node would lose its name by restarting |

**The cost.** Two tests had required a folder in format 3 that was never confirmed to oust a confirmed one that is at work in format 4. That is this bug, seen from the other side. They now
require it once that folder has linked. Until then, a successor that joined through a stale node is empty, and gives way. So does one that was down while its predecessor returned and the upgrade was finished with it.

**What is left.**

- Before `finish-upgrade`, a successor from 0.3.0 that can't be called takes turns with its predecessor again. Its greeting is just that of the second form's predecessor, so no rule can serve both.
- A predecessor whose rank is too high, and that is let in while its successor is down, learns format 4, and may keep the name. It looks just like a successor that joined through a stale node.
- So may one [with which the upgrade is finished](upgrade-finished-with-a-predecessor.md), though every clock is right.

**Tests.** In `crates/host/src/peers/succession.rs`: `a_folder_that_missed_the_end_of_an_upgrade_ousts_no_member_whatever_their_clocks`,
`the_process_at_work_stays_if_one_seems_to_have_joined_while_the_other_had_the_name` and `a_predecessor_that_cannot_be_called_bars_no_successor_for_having_run_longer`.
`so_it_does_before_the_upgrade_is_finished` and `nor_does_one_with_too_high_a_rank_that_has_been_let_in_since` are expected to fail.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
