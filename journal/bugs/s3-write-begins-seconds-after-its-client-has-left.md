# An S3 write begins seconds after its client has left (open)

**Found by** the round's check of each kind of write beside an outage.

**How it shows.** Two of three nodes are down. A client sends an S3 write to the third, and closes the connection after 0.2 s. The nodes return 1.5 s later, and the write applies.
So did all 14 kinds of S3 write that were tried, while the HTTP API dropped all 13 of its own. The manual says that a write which has not begun is dropped when its client closes the connection.

**The cause.** `Urgency::departure` (`gate/src/urgency.rs`) counts its grace of 100 ms from each call to the node, and not from the request's arrival.
An S3 write first waits in a read, which no departure ends. Its write then gets a fresh grace, however long ago the client left, and begins within that.

**Open.** The case of the same name shows it.
