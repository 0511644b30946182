# A range waited for a dead node that had no vote

**Found by** seed 66159, traced in the round's opening check of the failing seeds.

**Cause.** A rebooted voter asked a stand-in that had logged the dead node's suspension, and not yet applied it. The answer named that node as changing, so the inquiry waited for it, and never asked again.

**Fix.** It asks again whoever has reported a change of members, as it does for a gap. The model does the same.

**Test.** `a_rebooted_voter_does_not_wait_for_a_suspended_one_on_an_answer_from_before_the_suspension`, seen to fail. The window is one sync long, so the story alters that one answer.
