# A crowd of connections got its 429 after 17 s, and `recover` took the node for dead

**Found by** a later check of the fix to [`recover`'s guard](recover-guard-takes-errors-for-death.md). It was not tried on 0.3.0, whose lobby was the same.

**How it showed.** All of a node's connections were in use, and 6,000 more clients kept asking. `/healthz` was answered after 17 s. The node was cut off from its peers, `recover` gave it up,
and an acknowledged put was lost.

**The cause.** 1,024 connections at a time waited 3 s for a seat, in vain, while the others waited in the kernel for their turn to do so.

**The fix.** If a wait has just failed and the lobby is half full, a new connection gets 429 at once.

**A fix that fell short.** A refused connection still kept its place for a second, for its client to close it. A later check of this fix had clients that didn't, and a limit of 1,024 files: answers took 28 s,
and `recover` lost another put. It now keeps it for 0.1 s in such a crowd, and `recover` goes on asking while it waits.

**What was rejected.** Refusing whenever the lobby is half full: a burst would be refused though idle connections could give way. And having the guard count a silent connection as a live node: a proxy with nothing behind it would block `recover`.

**What is left.** A node that doesn't answer for a minute, as when it is paused, is out of the command's reach: see `given-up-pair-out-of-reach`.

**The cost.** Such a crowd's clients come back sooner, and one that is still sending may see a reset in place of its 429: 8 of 30 puts of 1 MB did, in a later check.

**Test.** The end of `crates/gate/tests/backlog.rs`.
