# A switch that had stalled promoted a later copy, and locked the site in use

**Found by** a test of the new copies, before their release.

**How it showed.** It woke after the operator had switched there and back. Writes that the first site had acknowledged were then missing where clients wrote.

**Cause.** Its promotion ended whatever plan it found.

**Fix.** It reads the plan, then checks that the source is still locked and unchanged since the seal, and promotes only that plan.

**Test.** `a_switch_that_has_stalled_while_the_sites_switched_there_and_back_promotes_nothing`.
