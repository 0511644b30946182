# A stalled disk blocked the threads that read sockets, and what waited there applied late

**Found by** a later check of a record of requests against the promises. Release 0.3.0 had it.

**How it showed.** A node's disk stalled while slow uploads' temporary files were being written out, and those clients left. The node then answered nothing, not even `/healthz`.
Writes that had been sent to it applied once the disk was back, over later ones. After 11 minutes, keyed ones did so too.

**The cause.** Those files were closed on the threads that serve connections, and closing waits for the kernel's writes. And only the node's loop, which has a thread of its own, was watched
for [absences](../late-changes.md).

**The fix.** The files are closed where they are written. And a standstill of the connections' threads is an absence for every connection, whatever its cause.

**What was rejected.** Looking for it in a task of its own alone. After a standstill a connection's task may run first, so each write looks too.

**The cost.** A lock and a reading of the clock for each write.

**Tests.** `crates/gate/tests/standstills.rs`, and `a_file_is_closed_only_on_a_thread_that_may_block`.
