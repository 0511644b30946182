# A handover held up writes while an entry was read from the disk

**Found by** the story `slow_reads_for_a_follower_s_catch_up_hold_up_no_write_and_cause_no_election`, when another change moved its seeds.

**How it showed.** In one seed of 200, a put waited for a second with the reason `range_change`.

**Cause.** Placement gave the lead to a follower that had just caught up. It lacked one entry, whose value was being read from a slow disk,
and a leader proposes nothing until its handover ends.

**Fix.** A leader obeys no such order while entries for that node wait for a read. Placement repeats it.

**Wrong guess.** That the follower was still far behind in another range.

**Cost.** Leaders may be balanced a little later.

**Test.** That story.
