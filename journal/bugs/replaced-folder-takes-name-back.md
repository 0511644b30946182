# A replaced folder took its name back

**Found by** the round's opening checks of what the code assumes of systemd, and of replication.

**How it showed.** An empty node took a dead node's name. The old machine woke, its node exited, and the packaged unit started it
every 2 s. At the successor's next pause or restart it got in, and from then on the successor was the one that exited. With two such
nodes and a power cut, acknowledged writes were lost. Two more forms needed no supervisor: a predecessor that first reached a node
which had never heard of the successor, and a successor that had been given the predecessor's address, where both ran on.

**The cause.** Processes were ranked, by uptime, and a restart makes the predecessor the younger. Nothing remembered the verdict. And
a namesake was sought only at another address than the caller's.

**The fix.** A folder gets a *rank* when it joins: the time of day, or one more than its predecessor's rank if that is higher, so a
wrong clock can't reverse the two. The higher rank keeps the name. The loser writes the file `written-off`, exits with status 3, which
the unit doesn't restart, and refuses to start while the file is there. A peer probes every address that it knows for a name, the
caller's too, until it has let that very process in.

An empty folder that is refused gets no file, so that a mistyped name can be corrected, but it does exit with 3. Restarted for ever, it
would have replaced the real node at that one's next restart.

The rank is an optional field, so there is no new format. A folder from an earlier release has the lowest rank,
[whichever release runs on it](upgraded-predecessor-ousts-successor.md). A verdict from an earlier release, which goes by uptime, ends the process and marks nothing.

**What was rejected.** Refusing an earlier folder even while its successor is silent: the real disk must be able to come back after a
start on a bare mount point. Giving a folder a new rank when it is let in again: that is the rule of uptime once more.

**The cost.** One more short connection when a peer is first heard from, or has restarted. A written-off folder needs an operator
before it runs again. Two copies of one folder, or two folders from before 0.4.0, still go by uptime, but the loser stays out.

**What is left.** A predecessor that has never met its successor, and starts while that one is down, is let in. It counts as an old disk, so two at
once are beyond the fault model.

**Tests.** `crates/host/tests/cluster/names.rs`, and `the_later_folder_keeps_a_name_whichever_process_is_younger_or_was_accepted`.

**Since format 5,** no rank or date decides this, and the tests of ranks that are named here are gone: see [retirement](../retirement.md).
