# A forwarded write begins after its timeout (open)

**Found by** the round's check of each kind of write beside an outage.

**How it shows.** A put with `Oncekv-Timeout: 300ms` goes to a node that doesn't lead its key. The leader and the third node stand still for 2 s, and the put begins when they wake.
So it does if the first node's links lose their packets for a second. Then edits, deletes, batches and S3's writes began late too. The manual says that such a write "is never begun later".

**The cause.** `Forwarder::forward` (`node/src/writes/forward.rs`) sends the time that is left, as `patience_ms`. The leader counts that from when it reads the message (`node/src/requests/services.rs`),
so the time on the way is not counted. The same message's `expiry` is in the cluster's time.

**Open.** The case of the same name shows it.
