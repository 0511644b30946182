# A node behind a wrong MTU kept its leaders

**How it showed.** Its pings passed and its entries didn't. Puts to its ranges got 504 for 30 s to over 20 minutes, under `HEALTHY`.

**Cause.** Only the control lane had a timeout, and a leader that committed nothing went on leading.

**Fix.** [Receivers report their progress](../peer-links.md#lanes-that-pass-nothing-and-lanes-that-pass-too-much), a link begins with a large frame, and such a leader resigns.

**Measured.** One node of three lost 5% of its packets each way, and in another run 30%. It led nothing after 13 s and 7 s, the status named it, and no put through a sound node failed.

**Tests.** `host/peers/progress/tests.rs`, and `a_leader_whose_entries_vanish_while_its_pings_pass_resigns`.
