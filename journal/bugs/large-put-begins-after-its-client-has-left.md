# A large put begins after its client has left (open)

**Found by** the round's check of the fixes to clients.

**How it shows.** A node stands still while the last bytes of a put of 20 MiB arrive, and its client closes the connection. When the node wakes, that put replaces a value that was stored meanwhile. A put of 100 KB [no longer does](write-begins-after-its-client-has-left.md).

**Cause.** `Urgency::departure` (`gate/src/urgency.rs`) refuses only a request's first write. Here that is a piece, which no reader sees. The write that changes the key counts as a later one.

**Open.** The case of the same name shows it.
