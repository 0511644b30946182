# A copy that failed late got 200, and a move lost its object

**Found by** the second check of the clients.

**How it showed.** `mc mv` and `object_store`'s rename exited 0 with the object under neither name, on a full cluster or when a node was cut
off for 12 s.

**Cause.** A copy that outlasts 9.5 s gets 200, and had any error in its body, as on Amazon. minio-go takes any whole element there for a
result, and `object_store` searches only for two codes.

**Fix.** Such a failure is no whole answer in any client's terms. It names `InternalError`, its XML is not closed, and its body breaks off.
Only clients that are known to read errors there still get the plain one. A request that is no copy never gets an early 200.

**Rejected.** A whole error and then a break: a client that stops at the element's end never sees the break, and a proxy may hide it.
Holding the status back: an answer must begin within 10 s, and clients time out.

**Cost.** Other clients see a broken connection in place of the reason, and try the copy again.

**Tests.** `a_copy_that_fails_after_its_200_has_no_whole_answer_unless_the_client_reads_errors`.
