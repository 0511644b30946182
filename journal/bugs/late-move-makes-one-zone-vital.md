# A move that couldn't end made one zone vital

**Found by** the round's record of requests under faults. Release 0.7.0 has it too.

**How it showed.** Three zones have a replica each. One node is drained to another in its zone, and during the copies a drive is unmounted in a second zone.
Seven of 34 ranges kept four voters, two of them in the first zone. When that zone was lost 45 s later, they refused reads and writes, though two of their three replicas were up and one was whole.

**Cause.** A member that had to stay for its values also kept its vote. In a run that counted each 2 s, six ranges had four voters within 4 s, and two more at the learners' deadline of 20 s.
The two are `end_late_move`, which promoted the learner and demoted nobody. The six fit the other way: the outgoing voter was suspended, and then got its vote back as any suspended member that answers did.
Placement removed no voter while another member lacked values.

**Fix.** The vote and the copy are now given up separately. A majority of four contains one of any three, so a fourth vote never helps.

| Who | Does |
|---|---|
| A late learner | Takes the vote of the member that it replaces |
| A working member, while a voter lacks something | Stays, suspended (`is_wanted` in `replication/src/leaving.rs`) |
| A suspended member | Gets its vote back only if the range is short of one or has a stand-in, or in the place of a voter that is to go |
| Placement | Has one of four voters lose its vote at once. It no longer picks a lagging one that is alone in its zone |

Giving the learner up would have been simpler. But its copy may be the second whole one, and on overloaded nodes the range would begin its move anew.

**Cost.** A kept member takes entries, and so its node's room and speed, as the fourth voter did.

**Left.** A member that returns to a range with a stand-in still votes beside it, until three others have caught up. If one of those lacks a drive, that lasts.
Other ranges then keep two voters in one zone, and the member that has returned stays suspended. By reading, placement picks a suspended member before a zone's twin. `cases/returning-member-leaves-one-zone-vital.py` shows both: all of 100 gets failed.

**Tests.** `a_late_move_ends_with_three_voters_if_a_member_that_stays_lacks_something` and `a_fourth_voter_that_must_keep_its_copy_still_loses_its_vote` fail without the fix.
Placement's is `of_four_voters_one_that_shares_a_zone_loses_its_vote_though_a_third_lacks_values`, and the model's `--changes shed`. On real nodes, 30 of 100 gets failed before, and none after.
