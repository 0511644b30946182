# A write began after its client had left

**Found by** the round's opening check of clients.

**How it showed.** A node stood still for a second. A put whose connection had closed meanwhile applied, and so did one whose call had been reset.

**Cause.** A client that closes only its own half looks like one that has left, so every write had 100 ms to begin. That counted from when the node came to it.

**Fix.** A request's first write is refused if its call has been reset, or if the kernel says that the close came over half a second ago. Its later writes finish or undo the first, and go as before.

**Rejected.** No grace at all, which would end `nc` and its like as clients. And sending a byte, to see whether a reset comes back: that takes a round trip, and an interim answer confuses just those clients.

**Cost.** Two `getsockopt` calls for each connection. A client that closes its half gets 503 from a node that is half a second late.

**Tests.** `no_write_begins_whose_client_left_while_the_node_stood_still`.
