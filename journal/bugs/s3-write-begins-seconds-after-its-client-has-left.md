# An S3 write begins seconds after its client has left

**Found by** the round's check of each kind of write beside an outage.

**How it showed.** Two of three nodes are down. A client sends an S3 write to the third, and closes the connection after 0.2 s. The nodes return 1.5 s later, and the write applies.
So did all 14 kinds of S3 write that were tried, while the HTTP API dropped all 13 of its own. The manual says that a write which has not begun is dropped when its client closes the connection.

**Cause.** `Urgency::departure` (`gate/src/urgency.rs`) counts its grace of 100 ms from each call to the node, and not from the request's arrival.
An S3 write first waits in a read, which no departure ends. Its write then gets a fresh grace, however long ago the client left, and begins within that.

**Fix.** [The same as for a node that stood still](write-begins-after-its-client-has-left.md): the grace for the first write of a request counts from the close.

**Cost.** None beyond that fix.

**Test.** `no_write_begins_whose_client_left_while_the_node_stood_still`. Both front ends go through the code that it tests.
