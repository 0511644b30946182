# Two old disks lost writes, though a peer or a witness had the proof

**Found by** the round's opening checks of replication and of the manual's caveats, in six scripts on real processes. Each lost 20 of 20 acknowledged puts.

| History | Cause |
|---|---|
| The copies were from before the nodes had the range | The store forgot its loss once no replica had a gap, which holds at once if there is none. The replica that was made later named the same folder, and so had no gap |
| The same, with reboots | A disk with no settled epoch asked its peers nothing |
| Over 16 reboots since the copy; or a peer that was away for two, or had a new disk | A peer linked each epoch only to the one before it, and took an unknown one for current |
| The peer had crashed | It stored what it heard only with checkpoints, up to 30 s later |

**Fix.** Missing knowledge no longer counts as good news. See [proving a disk old](../old-disks.md).

- A disk that has ever lost batches lists its epochs since. A replica that it makes afresh has a gap, unless it began in one of those.
- A disk with no settled epoch asks whether any was heard.
- In format 6 each settled epoch has a number, and any greater one of the same folder is a proof.
- In format 6 a peer puts what it has heard into its log, within a second.

**Tests.** The four stories of `gaps/proofs.rs`, each seen to fail.

**What was not done.** To give a disk that is proved old a new folder's epochs needs no list, but a node that a peer proves old would have to start again.
To compare numbers across folders would bar both real disks after two starts on bare mount points.

**A check that changed.** The simulator let a node leave its epoch only if a copy of its folder had *begun* a later one. A copy that began earlier can now settle later, so it asks whether
a copy has *run* since.

**Cost.** Up to 10 bytes in a ping, and one small record in the log each second while any peer writes.
