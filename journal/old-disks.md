# Proving a disk old

**The problem.** n3 is down while n1 and n2 acknowledge writes, and both then start on copies of their disks. Each was only *in doubt*, as after a reboot, so they
agreed on a log without those writes: 20 of 20 puts were gone, under `HEALTHY`, and `verify` passed. That is beyond the fault model, but two empty disks
already made the range wait, and we had said that two old ones could not be noticed. That was wrong twice over.

**The witness.** Where the machine has not rebooted, its witness is ahead of the disk, and the store threw that proof away. It now counts as lost batches,
so each replica has a gap, and two gaps stop the range.

**The peers.** A restored machine has nearly always rebooted. But the third replica must be asked anyway, and has usually heard the disk since the copy.

| What a peer remembers | Why not, or why |
|---|---|
| The highest checkpoint or batch number | A copy that has caught up still has lower numbers than its original had. A peer that missed that would call it old at every reboot, and two such nodes would stop a range after an ordinary power cut. Leaping ahead mends it only if someone has told the copy how far |
| The same, with a count of epochs | The same fault, more rarely |
| **For each epoch, its last batch and the epoch before it** | A disk is old if its last epoch went further, or had a successor. A current disk has had both, so there is no false alarm, and the order of pings doesn't matter. It costs about 30 bytes in a ping, and a row for each peer in a checkpoint |

Only *settled* epochs count: those in which no replica was in doubt any more. So a copy that merely starts and waits doesn't condemn the real disk, and a
second reboot of the copy still asks about the same epoch.

**Wrong guesses.**

- That a pong could simply open a gap. n1 hears from n3 first, takes its floor from n2, which reports no gap yet, and closes its own before n2 is found out.
  So a replica in doubt counts as having a gap until every voter's node has answered. The price: an empty disk beside a rebooted node waits until that one reaches the third.
- That a start could ask about the batch that its disk had reached. A copy that waits in doubt writes batches too, and after a restart had passed what the peer
  had heard. A check on real processes lost 20 of 20 puts so. The first start after a settled epoch now stores where that ended.
- That the witness could just go on with the copy. The copy's own ballots took it past the real disk, which was then called old when it returned, and the wait
  did not end. The witness now keeps the number that proved the loss.

**A snapshot with memory** brings the witness back too, so the node stays in its epoch and asks nothing. But its pings then lag what a peer has heard of that same
epoch. The pong says so, and the node compares that with its own log, so a late ping raises no alarm. It then drops its witness and opens again, as after a reboot, and
the rules above find it old. That is a race with its first vote, which it wins in practice: the pong comes over the same ordered link, a round trip before the vote is asked for.

**What is left.** If nobody who is up has heard either disk since its copy, and both machines have rebooted, every bit is as after a power cut.

**Numbers, from format 6 on.** Links to the epoch before [lost the proof](bugs/proof-of-old-disks-gets-lost.md) wherever a peer had missed one. So the count of epochs is back, with its fault mended:
an epoch's number is above all that peers have told the disk of, and no less than the cluster's time. A copy that has caught up is then ahead of its original even for a peer that it has not asked.

A peer now also logs what it hears, each second. Those records make batches too, which the others would hear of and log, for ever. So a node tells only of batches that hold something else.

**What changes for an operator.** Copies of running disks that are put back on most nodes now need `recover`, even where the third replica has every write: nobody can know that it has.
