# A witness that a move leaves behind

**The problem.** A pod moves from machine A to B beside a dead n3, and the operator truthfully vouches for its disk. Later the volume goes back to its state at the move, and the pod lands on A. The witness there fits
that disk, so it is not in doubt. n3 was never asked, so it has no fence. While n2 is away, those two gave 20 of 20 stale reads, and took new puts. That is one old disk.

The witness proves that a disk has forgotten nothing of its epoch. Only the fence proves that no later epoch has run, and an excuse leaves a hole in that. The model missed it because every fork rebooted.

**What can't be had.** With the same timing, the old disk and n3 see just what they would after three crashes from which n2 has yet to return. So either some such crashes wait, or the vouch does.

| Option | Verdict |
|---|---|
| Ask the peer that has heard the later disk | Pings do that already. It is the one that is away |
| Tie the witness to the folder's inodes, or to its mount | A snapshot of the volume keeps the inodes, and a container's restart changes the mount. An original that was copied, and then returns, has both |
| Refuse to vouch for a disk that has moved | Safe, with no clock. But a machine's death is the usual reason both for a move and for a vouch |
| A witness expires after a minute, and each vouch waits for that | Complete. But two crashes of over a minute then need all three nodes, and each vouch after a power cut takes a minute |
| The excused node learns the incarnations before it takes part | A split passes none on, so a range that it splits off later has no fence |
| **Only a vouch for a disk that has moved waits. A node with a witness then asks for successors after a long absence** | Chosen |

After the wait, the copy and the excused node have both had a long absence, and nodes that return from one are silent already. What was missing is whose word counts. It is now that of all other voters, or of one that has
had no long absence meanwhile. A node shows that by a random id, its presence, and no two clocks are compared. The id is in the witness, so a quick restart keeps it.

**The price.** If two nodes were away for long, and the third dies after one has returned, the other waits for it. If the third had lived for 50 s more, that one would have lost its vote, and waited too.

**A cluster's only node** has the same hole with no vouch: it moves, the cluster grows, and it goes back. It skipped the look at its settings if it had a witness. It no longer does.

**A sole voter among other nodes,** on one host or just after `recover`, has it too. To ask every node at each start would have a survivor wait for the lost nodes after a mere crash. So the same two halves apply:
it changes no members for 65 s after a move, and asks every node after a long absence.

**Wrong guesses.** That answers from all members are enough: they told of routes, and not of incarnations. And that the process's id could stand for the presence: a restart of the one survivor would then stop the range.

[One history is left](limits.md#a-vouch-for-a-disk-that-has-moved-beside-a-node-that-is-only-cut-off), and the operator now vouches for it.
