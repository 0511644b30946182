# A write applied twice after a pause of a node that was ahead of the others

**Found by** seed 66706 of the simulator, on `1d6ec518`, as `AppliedTwice`. Release 0.3.0 has the cause too.

**How it showed.** All nodes were killed. One started first, with a clock that was seven hours fast, and was frozen with its clocks for 12 minutes before it had heard a peer.
A keyed put waited in it, was repeated elsewhere, and applied again at the thaw.

**Cause.** A frozen node usually finds that it was away by leaping to its peers' time, and that same leap makes all that it has taken expire. This one was still ahead, so the
others leapt instead. Their pongs told it so, and it counted an absence. But it had taken the put 3 ms earlier, with an expiry by its own time, and an absence only kept
new requests out.

**Fix.** A change is refused if its node has counted an absence since it was sent. That is now asked once a leader has been found, before each attempt, where only the expiry was.

**The same mistake elsewhere.** A pong to a ping that gave no time made its sender count as up, though it had not heard this node's time, and so had no leap to tell of. A pong from over 10 s behind is now
ignored. The steps of a prefix delete had the first fault too.

**A wrong guess.** An earlier story started a node with a fast clock and froze it, and passed. Its time has to be settled too, here by a peer's ping that gives none, or it goes back to the others'.

**Cost.** None.

**Tests.** `a_write_expires_in_a_frozen_node_that_had_started_alone_with_a_fast_clock` and `even_if_the_first_pings_of_that_node_give_no_time`.
