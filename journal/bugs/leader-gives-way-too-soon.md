# A leader with a damaged entry resigned before a successor could be elected

**Found by** the simulator, in about one seed of 13,000 on `fd585eb`: 35862, 51746, 56732, 63319, 68431, 74173 and later ones. The first 29,200 had shown nothing.

**How it showed.** A range stayed unavailable with all its nodes up. Every 5 s the same replica was elected, logged that an uncommitted value
was damaged, and resigned.

**The cause.** It gives way only to a voter that has all that comes before the damaged entry. So it sent those entries once and resigned, and took
it that they had arrived. That held in 0.3.0. But since a follower keeps within its index's room, it takes only a few steps of a prefix delete or of
ageing from one message, and expects the rest again. Each new term began with the steps that it already had, and those used up its allowance.

**The fix.** The leader resigns only once a voter has acknowledged the entry just before the damaged one. Until then it goes on sending.

**A fix that was not taken.** Not to count steps that the follower already has. That would have handed on a few steps every 5 s, and left
the same fault for any other reason to take part of a message.

**Wrong guesses.** That the relay was at fault: only a replica that can't lead relays. The first story passed without the fix, since a leader that is
cut off proposes no step.

**The cost.** One more round trip before such a leader resigns.

**Test.** `a_leader_hands_on_all_that_comes_before_a_damaged_entry`. Those seeds pass with this change alone.
