# Waits for a disk or a leader

## The problem

Six outages had one shape: a request waited for a disk or a leader that had stopped, while two other replicas could have served it. Each wait had a guard of its own, or none. Of some sixty
reads of the node's own disk, half had `unless_stalled`. Calls to a leader had three different guards. And a disk that hung only on reads never counted as stalled.

## When reads have stalled

A queue of reads can be seconds long on a sound disk, so the age of a read says little. The store goes by progress (`ReadLine::waiting_since`): reads have stalled once the oldest has seen none for 1.5 s beyond what it is allowed.

| Rule | What happened |
|---|---|
| 1.5 s, and the time of the queue at 4 MB/s | Two stories of busy disks failed. In one every read takes 2 s, and leaders resigned |
| At least 0.7 s more, and up to 1.5 s by size | That one passed. With more, a get that was passed on would miss its 4 s |
| A read that began 0.5 s after the oldest is no progress, so that one hung read among many shows | Where scans swamp the disks, slow reads overtake slower ones. That story failed at its 16th seed |
| A read is allowed as long as the last took, up to 5 s, if that has only just ended | Fewer stalls there, but the same seed failed |
| Only a *prompt* read that overtakes is no progress | 60 of 60 seeds. Chosen, with the two allowances |

The index reads its own files, which the store can't see. Work on it that lasts 0.3 s starts a read of the marks' file, and that is judged as any other.

A read in every probe of `status` would also show the hang of a node that reads nothing. It was tried and left out: it gave every story another course, and three then failed that fail on other seeds without it too.

## One wait for a read

`Cx::values_unless_late` is the only way to wait for a read, and `read_index` and `warm` are built on it. It costs no timer: in a stall, each tick ends the waits that are 0.2 s old.

- **Not at once,** as the old guard did. A frozen file system, or a node with no room for a checkpoint, counts as stalled and still reads.
- **Only if a peer is able.** A single node has nowhere to turn.
- **A get keeps its own read open** while it asks the peers. A wrong verdict then costs some reads, and no answer.
- **No more work on the index begins** while any is late, since each job keeps a snapshot in memory.
- **Writes that a node owes itself wait it out:** repairs and checkpoints. No peer can make them, and a slow disk would begin its catch-up again and again.

A read can now fail without ending the node, so each task that runs for ever had to be looked at. Two would have ended at the first stall: value repair, and the dropping of orphans.

## One call to a leader

`Router::ask_leader` makes one call. It asks for the route while the leader is quiet, stalled or backlogged, and ends 0.1 s after another node leads, or at once if the old one is overdue. Without that 0.1 s, each
ordinary hand-over would have its calls served twice. `call_leader` sends again what may be served twice, and a batch begins another try.

Puts keep `verdicts::settle`, since they may not be sent again until the attempt is known to be void. A cut calls nodes, each for many ranges, so it only gives up on those that are overdue.
