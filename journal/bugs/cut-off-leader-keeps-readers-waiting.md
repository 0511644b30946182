# A leader that was cut off kept its readers waiting

**Found by** the round's opening check of plain use.

**How it showed.** A wait of 60 s ended 59 s after a save at the other nodes.

**Cause.** The node named itself as leader, and refused for lack of a majority, until its time was up. It then said that nothing had changed, and was asked again.

**Fix.** A wait whose time runs out while it looks for a leader fails.

**Cost.** None.

**Tests.** `a_wait_at_a_leader_that_is_cut_off_fails`.
