# A write that waited for a file handle applied however late

**Found by** a later check of a record of requests against the promises, by reading. Release 0.3.0 had it.

**How it showed.** A node without TLS had `limits.connections = 16384` and could open 4,096 files. A crowd used them up, and writes waited in its listener's backlog. Their clients
repeated them elsewhere, and others changed the keys. When the crowd left, the first attempts applied. After 11 minutes, keyed ones did so too.

**The cause.** [Connections are dated](../late-changes.md) by the node's last absence, and a node whose `accept` fails is not away. And only the default of `limits.connections` heeded the limit on files.

**The fix.** Once accepting has failed, and the backlog has not been empty for 10 s, connections are closed unread until it is. And the limit on files bounds the setting too.

**A fix that fell short.** Connections got half of a low limit. A later check of this fix still used up 1,024 handles, with temporary files and the lobby. Connections now get a third, and the lobby a quarter.

**A fix that was undone.** Counting a small lobby that is full as a failure to accept. Half of a crowd's requests were then reset, where they had got 429. See [the lobby](crowd-waits-in-turn.md).

**What was rejected.** The same for any backlog that is never empty for 10 s: a steady stream of short connections would then be refused.

**The cost.** A client that connects just as such a shortage ends may have to connect again.

**Test.** `crates/gate/tests/backlog.rs`.
