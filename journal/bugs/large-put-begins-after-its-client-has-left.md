# A large put begins after its client has left

**Found by** the round's check of the fixes to clients.

**How it showed.** A node stands still while the last bytes of a put of 20 MiB arrive, and its client closes the connection. When the node wakes, that put replaces a value that was stored meanwhile. A put of 100 KB [no longer does](write-begins-after-its-client-has-left.md).

**Cause.** `Urgency::departure` (`gate/src/urgency.rs`) refuses only a request's first write. Here that is a piece, which no reader sees. The write that changes the key counts as a later one.

**Fix.** No write of a client's key begins once its caller has gone. Only a front end's own records are still written, to finish or undo what it has begun.

**Cost.** A request of several steps, such as a prefix delete, now ends when its client leaves.

**Tests.** `nor_does_the_write_that_follows_a_large_value_s_pieces`.
