# A leader's 504 took 8 s to reach the client

**Found by** a check of resends, before any release.

**Cause.** The forwarder took it for a lost answer, and [asked the members](../verdicts.md) about an attempt that was never proposed. Its term never ended.

**Fix.** It asks only if no answer came, or the leader is stalled or replaced.

**Test.** `a_resend_whose_first_attempt_is_forgotten_has_an_unknown_outcome_and_does_not_apply`.
