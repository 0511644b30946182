# A working majority was dropped on another history's word

**Found by** the round's opening check of the operator's tools. Three of its ways in were known, and left to the operator.

**How it showed.** Wherever a range got two histories, the one with the higher generation won when they met. The other's replicas deleted their data, even
as a working majority, and the status said `HEALTHY`. After a machine had gone back to a snapshot with its memory, the one replica that had the last writes
followed a leader that lacked them.

**Cause.** Generations order the descriptors of one history, and were compared as if there could be no other. Nothing compared committed entries at all.

**Fix.** [Empty majorities](empty-majority.md) and [sole voters](sole-voter-on-old-disk.md) no longer begin a second history. For the ways that are left, the meeting is now
noticed, and the side that would be overwritten stops:

- A whole voter that takes part is not dropped on a later descriptor's word. It stops answering for keys, and asks its voters to confirm a read. In one history that
  read includes the change which ends the replica. If it doesn't, the node drops nothing more, passes the route to its fellows, and after 2 s is written off. If no majority at its
  own generation answers, or none elects a leader in 10 s, it goes as before.
- A replica whose leader calls an entry committed that conflicts with its own commits is written off at once.

No node can tell a peer that is cut off from a dead one, but the operator's command often can. So `recover` now asks each node that it would give up directly, at its address for clients,
and refuses if that very node of that cluster answers.

Every random run asserts that neither ever happens within the fault model.

| Other option | Verdict |
|---|---|
| Drop the replica unless it has an able leader | That counts nodes that are up, not replicas. And a majority between two leaders would go |
| Stop at once on the proof | The fellow then has no majority for its own proof, and drops its replicas. It may be the one with the latest writes of another range |
| Leave the folder just as it is | It has a lasting note of the recovery by then. Started again by themselves, the two told each other of it, and dropped their replicas. The first story missed that, as a recovery picks up stray keys; real processes showed it. The note is now removed before the stop |
| Compare any entries, not only committed ones | A deposed leader's entries may conflict with commits in one history, and a false alarm stops a node for good |
| Give silent voters the 10 s too | After every `recover` beside a dead node, a second survivor would be in the way for that long |

**Cost.** An obsolete replica stays for one more round trip. A follower compares one position for each append. Nodes that were given up while they ran must now be erased, where they used to rejoin.

**Tests.** The stories in `two_histories.rs`, and the first trial of the scenario `given-up`.

## What stays open

In each of these, both sides serve for as long as they are apart. Each is a pair of histories that some node can't tell apart, where one demands service and the other forbids it.

| Fault | Why no rule can close it | When the two meet |
|---|---|---|
| `recover` gives up two nodes that are only cut off, from the command too | The two see what they would if the third had died, and must serve. The third sees what it would if they had been destroyed, and `recover` must work. A lease would have the pair stop whenever a third is dead for a minute | The pair stops with its data |
| `recover` runs on a folder that was forgotten | It sees the same whether the others were destroyed or forgot it. They see the same whether it died or was recovered, and must start without a forgotten node | The others refuse that folder. If its route reaches them all the same, they stop with their data |
| A machine goes back to a snapshot with its memory | It and a lagging peer see what they would if it had only hung since the snapshot, and the third had died. Only doubt after every pause and restart would help, and then two of three never serve after one | The third stops with the writes |

For the snapshot we also considered tying the witness to its file's inode or times. That would catch a test which copies the file, and no real snapshot. Some hypervisors change a
generation id at a restore, which a node could heed. We have none to test on, and a process that resumes acts before it could look.

Three meetings still go unnoticed. A majority whose members can't reach each other just then, or that has just restarted, is dropped as one that was properly given up. Two histories may use the same
term for the same entries. And a leader whose log has been trimmed past the other's commits has it copy, with nothing left to compare.
