# A leader with no majority piled up entries, and its range took minutes to recover

**Found by** the simulator, seed 2721 at the time.

**How it showed.** A leader was cut off for 12 minutes in the middle of a merge. Afterwards it had a thousand entries to commit before any write. Two
minutes later its followers were still working them off.

**The cause.** It had proposed the merge again every second, and a round of ageing for each life of a receipt, which was 3 s in that run. A follower with
a small index takes one step of ageing at a time.

**The fix.** Neither is proposed without a majority that is up.

**A wrong guess.** That the followers refused the first such entry for good. They took about one entry a second.

**The cost.** None.

**Test.** `a_leader_with_no_majority_piles_up_no_entries_of_its_own`.
