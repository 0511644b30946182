# Fencing a replaced disk

## The problem

The witness proves that a disk forgot nothing. Raft needs proof that nobody else has acted as that replica since. A node
that ran on its bare mount point and then got its disk back, or that hung while an empty one took its name, returned
with a witness that matched, and made a majority with a peer that lagged. Acknowledged writes were lost.

The simulator could not show this: it kept one witness for a machine, and one process for a name. With a witness for each
disk, second machines, and a kind of run that brings a predecessor back at the worst moment, 94 of the first 1,500 seeds
failed, most with a stale read, a lost write or replicas that differ. With the fence none of 4,000 did.

## Options

| Option | Verdict |
|---|---|
| Name the witness after the node | Mends the bare mount point only. Another machine has another memory |
| A new replica id for each disk | A copied folder keeps its id. And every lost disk would need a change of members in each range |
| One incarnation for the whole node, given out by the system range | Ranges would depend on the system range to get over a reboot, and that range on itself |
| **An incarnation for each replica, in a vector that every message carries** | Chosen. It needs only the members that doubt asks anyway |

The idea is known as crash vectors.

## Decisions within it

- **The whole vector, on every message and read.** The sender's own number is not enough: a vote that a candidate got
  from the predecessor must stop counting once any other voter knows of the successor. That costs about 40 bytes a
  message, not an entry, and two more ballots when a replica first hears from its peers.
- **One round.** A replica in doubt guesses its next number and asks with it. After a reboot the guess is right. An empty
  disk may be told that it is fenced, and asks again. Asking first and fencing afterwards would spare a real disk that
  returns after a brief, wrong start beside a dead node; it would cost every reboot a round, and was left.
- **A tie ends both.** Two disks that take the same number are both refused, and each must ask again. Breaking ties by
  epoch would be as safe for new disks. But this way a ballot from format 1, which has no incarnation, can simply take the
  first: if two disks of one replica survive from then, they meet and both go into doubt. Putting every migrated
  replica in doubt would have made an upgrade wait for a dead node.
- **Splits pass nothing on.** A child needs no vector from its parent: only the epoch that a descriptor
  names may create a replica without doubt, and any other has fenced that one before it acts.
- **A replica forgets the incarnations of former members**, or the vector would grow with every move. Only a whole replica
  does, since its own log then shows that the member has left.

## Two processes under one name

The older used to win, so a hung node that woke had its successor told to exit. Letting the younger win would let a
mistyped name take a working node's place. So a process counts as *accepted* once a member that knew the name has let
it in, which happens only while no other answers. An accepted process beats one that isn't, and of two the later wins.
Safety doesn't rest on this: in the simulator both run on, and take the address in turns.

### A predecessor that fenced its successor

About one run of `hung-node` in 40 ended with no range serving. The third node had just restarted, without the successor's
address, so it let the woken process in for 0.3 s. That one heard that it was fenced, took a new incarnation, and was then
told to exit. The successor was now fenced too, and waited for the dead node.

| Option | Verdict |
|---|---|
| A node that starts admits nobody for a moment | A successor that is cut off for that moment loses all the same |
| The third node vouches for the successor | It can't know that the predecessor never reached the dead node |
| A fenced replica waits a few seconds | It trusts time, and delays every real return |
| **A fenced replica keeps its old incarnation while a voter is down** | Chosen. Its inquiry needs that voter anyway, and it only drops messages |

The first version also made a replica yield that was in doubt already. That is any empty disk, since the others know a later number than its
first. It then answered no inquiry while a voter was down, and held up peers that needed only its word. Now only a replica that was taking part yields.

A predecessor that *reboots* in that moment still ends its successor, as it takes its number before it asks.

## Disks that were given up

No fence can stop two disks that `recover` gave up, since they are a majority of the old range. They learnt of the new
range from a survivor's reply, but could elect a leader and serve first. Now a node that starts asks the members of its
ranges, and four other peers, for later routes, and its replicas wait up to 1 s for the answers. Reading that code showed
another hole: an obsolete range was spared while its lower neighbour might absorb it, so a chain of given-up ranges went
one a tick, and the rest served meanwhile.

## The second `recover`

With a check that fails such runs, 8 of 1,200 needed one, for the first three causes here. The last two each showed in
about one run of a thousand.

| Cause | Fix |
|---|---|
| With placement down, keys of which no survivor knew a range were left for a later preview | They are included, provided that the asked node has an address for every member that anyone names |
| With placement down, the status called a node down that the asked one merely never pinged, so its copies went unseen | Every known node is asked |
| A survivor lost power during the recovery, and ranges that had served until then waited for the dead node | None: it is a second fault, within the window of [reboots.md](reboots.md) |
| A survivor that had missed a split refused to take the upper half, as its old replica still held those keys | It waits up to 3 s to hear that the lower half has been forced |
| A former leader of the system range, whose members had all died, reported to itself for ever and never learnt a route | A replica with no leader asks some other node about its range each second |

With the first two mended, 1 of 3,000 such runs needed one, for the third cause.

## A log that nobody could lead with

About one seed in 10,000 left a range leaderless for good. A follower had an entry that its leader lost in a power cut,
and then became incomplete, through a merge that it couldn't apply or damage to its index. Its log was the others' floor,
and it could not stand. Lowering the floor would be unsafe, as the leader may have committed the entry and been rolled
back. Letting an incomplete replica lead would need a configuration that it hasn't applied. So it now relays its entries,
with their values, to a replica that is below its floor.

Two seeds in 100,000 then had such an entry's value damaged as well. Only a leader noted that an entry was unreadable, so
the relay stopped short of it for ever, and it stayed the others' floor. A replica that relays now notes it too, and gives
way by the same rule.

## The model

A first version let two disks fence each other in turns, and had 1.1 million states with no change of members at all.
Counting a fenced disk's return as a reboot, and dropping state that can't matter any more, left 156,000. The model found
nothing wrong with the rules. It could not show the wait for a non-voter that is being promoted to be needed, in 13
million states: the joint configuration already tells the other voter. The wait stays, since the real code can answer
an inquiry before it has applied what it knows to be committed, and the model can't.
