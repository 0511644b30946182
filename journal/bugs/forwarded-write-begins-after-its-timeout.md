# A forwarded write begins after its timeout

**Found by** the round's check of each kind of write beside an outage.

**How it shows.** A put with `Oncekv-Timeout: 300ms` goes to a node that doesn't lead its key. The leader and the third node stand still for 2 s, and the put begins when they wake.
So it does if the first node's links lose their packets for a second. Then edits, deletes, batches and S3's writes began late too. The manual says that such a write "is never begun later".

**The cause.** `Forwarder::forward` (`node/src/writes/forward.rs`) sent only the time that was left, as `patience_ms`. The leader counted that from when it read the message (`node/src/requests/services.rs`),
so the time on the way was not counted.

**The fix.** The same message's `expiry` is in the cluster's time, and no leader proposes a write after it. It is now no later than the caller's deadline (`Caller::expiry`), as a prefix delete's
already was. So it holds with a leader of 0.7.0 too, and for the sections of a batch. The caller gets 429, or 504 if it has lost the leader meanwhile.

**Cost.** None. A machine that is frozen with its clocks can still begin such a write, if it reads that before any ping.

**Test.** `a_put_that_is_passed_on_to_a_paused_leader_does_not_begin_after_its_timeout`, seen to fail.
