# Before `finish-upgrade`, a lone copy went on serving, or linked with the real nodes

**Found by** the check of [the rule of lineages](lone-copy-in-doubt.md), which left both.

**How it showed.** A cluster of one had grown to three under 0.3.0. All had this release, and the upgrade was not finished. n1's disk came back as a copy from when it was alone.

1. The copy turned the others away, and denied 100 of 100 keys until it was stopped.
2. If a new node had joined it, it let them in. They then sent clients to the copy, or were written off.

**The cause.** The real nodes have no lineage. Nor has a former node of a real single node, or a member that runs 0.3.0. The lineage alone was asked, and it can't tell these apart.

**The fix, for the first.** A lone node is written off once two nodes with no lineage have called it that placement has answered. They are a working majority without it.

**The fix, for the second.** A node whose lineage has grown lets in one with no lineage only if it is a member: it has that node on record, gave it the charter, or a member names it when asked.
A node with no lineage takes one only from a node that has welcomed it. So it calls back before it lets such a caller in.

| Other option | Verdict |
|---|---|
| Let no node join a single one before `finish-upgrade` | Simplest, but it ends the way back for anyone who adds a node |
| Ask the caller for its members | A real node of 0.3.0 lists the copy's joiner as soon as that has asked it anything |
| Write the copy off on one such caller's word | A node that was forgotten under 0.3.0 while it was only cut off would end the real one |
| Have a lone node refuse clients while any stranger calls | A former node that is switched on would stop a real single node |

**Wrong guesses.** At first every node that had asked for the charter counted as a member. But it asks all its addresses at once, and may have joined the other side.
And a joiner of 0.3.0 can call before any member knows it, which logged a false alarm. A node is now logged once it has been turned away for 2 s.

**The cost.** Only in a cluster that grew from one node during the upgrade: a call to each member for a caller that is unknown. A node of 0.3.0 that joined through another waits while no
member that knows it is up. If its only such member restarts before it has called, it has to be erased. One that was forgotten is turned away.

**What is left.** Release 0.3.0 lets anyone in. So a joiner of that release connects the two sides if it has the real nodes' addresses, as the case `old-release-joins-lone-copy` shows. And a real node
of that release is taken for the copy's joiner if they have one name. A lone copy goes on serving while fewer than two real nodes with this release are at work and reach it, or once a node has joined it.

**Tests.** Those in `crates/host/src/peers/kinship/tests.rs`.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
