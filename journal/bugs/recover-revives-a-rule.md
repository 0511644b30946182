# A rule that `recover` brought back deleted keys

**Found by** the round's opening check of recovery. A rule was removed while one node was down. `recover` went on from that node, and 50 of 50 kept keys expired.

**Cause.** The old table of rules counted at once.

**Fix.** A recovery of the system range leaves a key there, in the same checkpoint. While that exists, leaders expire nothing by a rule or a lifecycle, and `status` says so.
`oncekv rule confirm` deletes it. A value's own expiry still holds.

**What was not done.** To take any later change of the rules as the confirmation needs no command. But a tenant's lifecycle or a mirror would then confirm everyone's rules.

**Test.** `a_rule_that_a_recovery_brings_back_expires_nothing_until_it_is_confirmed`, seen to fail.

**Cost.** Space, until an admin acts.
