# Nodes that return after `recover`

## The problem

Two nodes that `recover` has given up are still a majority of their old ranges. A node that started asked its peers what
had become of its ranges, and took 1 s of silence for "nothing". With the survivor paused for 1.2 s, real processes served
stale reads and lost five acknowledged puts. Once the simulator paused the survivors too, 4 of 700 seeds showed it.

To the two nodes, that looks exactly like `kill -9` of all three with one staying down. No message can tell the cases
apart, so either time or a wait has to.

## Options

| Option | Verdict |
|---|---|
| Wait longer than 1 s | Silence still counts, only later |
| Always wait for every member | Safe with no clock, but two of three never serve after a restart of all |
| `recover` refuses until the lost nodes have been silent for a time | They may have been cut off and running until just now, and would then count their absence as short |
| The time is `repair.after` | `recover` would take ten minutes, and nodes that disagree on the setting would be unsafe |
| **`recover` itself waits 65 s, and a node that was away for 60 s waits for an answer** | Chosen |

The answer must come from every other member, since any may be the survivor, or from one member whose own replica takes
part. The second keeps a single reboot from waiting for a dead node, however long it takes.

## How a node knows its absence

It notes its time of day in the witness at each tick, but only while none of its replicas waits. Otherwise a second start
would take the first for a sign of life. That costs no write to the disk.

**Partly superseded:** [the note on the disk is gone](bugs/stopped-clocks.md), and [a sole voter does wait](bugs/sole-voter-on-old-disk.md) for the nodes that were given up.

A reboot loses the witness, and the absence then counts as long. That costs nothing while replicas in doubt wait for all
voters anyway. The first design stopped there, and broke the promise that all nodes may reboot once a dead one is
suspended. So while a member is suspended, the time also goes into a checkpoint every 5 s. So it does while a start would wait
for a former keeper (see below). Without that, a reboot of all that took 40 s served before a dead node's repair, and not after it.

Reading found two more ways to be confirmed wrongly, and a story now shows each:

- The absence was judged as the node began to open its store. Stopped for 50 s and then hung for 58 s, it counted as brief.
  It now lasts until the first round of questions has ended.
- With the survivor suspended, a lost node's inquiry made a replica on an empty node under the other's name. That replica took
  part, and so confirmed the first. One that an inquiry makes now starts silent too.

The story of two nodes that hang passed with their rule removed, since the news of the recovery was waiting in their sockets.

## What it costs, and what is not covered

- If all three replicas were away for a minute and one never returns, the range waits until an empty node takes its name.
- The operator has to vouch for two things, [which no rule can check](#what-no-rule-can-check).
- While a dead node counts, the others write a small checkpoint every 5 s. Without it, a disk after a power cut 10 s ago is the same as one
  after a cut an hour ago. So the simulator's `never quiet` lets exactly that checkpoint pass, until the node has been forgotten.

## Clocks

A wrong clock could make a long absence seem brief. One such node was enough, since it then vouched for the other.

| Case | Now |
|---|---|
| The clock is set back while the process is down | The witness has the time of the machine's boot, which shows the step |
| The machine reboots, and its clock stood still. The time was on its disk, as a node was suspended or dead | The first peer's time shows that it is behind. It is then silent again |
| Two that meet first both stood still | Nothing can show it. Dropping the note on the disk would close it, but then no reboot of all could go on beside a dead node |

Judging the absence by cluster time at the end of the first round was not enough: the wrong node may start first, and alone.
Any later leap can't count, since one node with a wrong clock would then silence all the others at once.

## When all three members were lost

`recover` then begins the range on a stranger, and the three could confirm each other. With the survivors silent, they served
stale values. To them it is a cold start with some other nodes down. So the nodes that a start asks must overlap with those
that `recover` tells.

| Option | Verdict |
|---|---|
| A start waits for every node | One dead node would keep a cluster of any size from starting |
| A start waits for the system range | That range can lose all its members too. And one dead member of it would stop every range |
| `recover` uses only an empty node under a member's name | The three old disks can still return together |
| A majority on each side | Three lost of five could not be recovered |
| A third, and over two thirds | Three lost of four could not be recovered without erasing one of them |
| **`recover` tells a quarter, and a start asks over three quarters** | Chosen. The loss of any three nodes can be recovered |

Only *keepers* count for `recover`, the nodes that have replicas. Routes are kept only in memory, so each node stores the first
descriptor after each recovery of any key. That also mends an older hole: a surviving member that had handed the range on and
restarted knew of nothing later.

At first a dead node stopped counting once it was repaired. In 2 of 1,750 runs that lose nodes, such a node had only been cut off,
was the survivor, and recovered by its old routes. So it counts until it is forgotten, with the quarter that it last knew of.
One dead node thus holds up a cold start only if it knew of four keepers or fewer.

The end of a repair can't end that wait. To a lone node, a cut followed by a repair and the others' loss looks just like their
loss at once, which `recover` must accept. To the others, its recovery and silence look just like its death. Only the operator
knows which it was, and `forget` says so.

The first version also had a survivor that restarted in the middle of `recover` wait for the lost keepers, so that every range had to
be forced again. A node that forces a range now stops counting the nodes that were given up, until they answer.

In a cluster of four, a cold start now waits for the fourth keeper. Three quarters of the ranges waited for it already, as
their member. No rule can spare the rest while one survivor may recover. From five nodes on, one keeper may be down; from nine, two.

Where fewer than a quarter are left, an empty node under a lost one's name counts as that keeper. Its old folder has to be
erased, as `recover` says: with that disk back, the lost nodes have all the answers that they need.

## When the nodes have changed

Each node used to work out from its own routes who was or had been a keeper. That failed wherever two nodes had seen different
histories. Each of these has a story in `former_nodes.rs`, which failed before its rule.

| The lost nodes served again because | Rule |
|---|---|
| One of them had joined, or been emptied, after the survivor's replicas were rebuilt. It had never counted the survivor | Every peer counts, keeper or not. Placement keeps each node's quarter in one record, which all nodes copy. With no entry, it is one |
| The survivor's record was missing, as after a recovery of the system range, and that passed for a `forget` | `forget` leaves a mark. A silent node with neither is registered again, so that it can be forgotten |
| Nodes had joined after the loss and got replicas, so they made up the quarter | No node is registered while a range has no member up |
| One member was lost before nodes joined, and its fellows after | It first meets the peers that they know |

`recover` also tells every node that is up, and counts every node that is down in its total. So its quarter is never less than the record says.

| Other option | Verdict |
|---|---|
| Each node notes a peer's quarter when that answers a ping | All would ping all whenever the cluster grows by four, and a ping doesn't show that the peer's routes are current |
| `recover` counts only the survivors that the lost ones knew | Each node would need the order in which it met all others, and an empty node under an old name has none |
| Drop the quorums, and have the operator erase every lost folder | Simplest, but an old folder that starts by itself would give wrong answers in the common case too |

It costs one lookup for each node every 3 s. A node that was drained and stopped now holds up a cold start of up to four nodes, until it is forgotten.

Hearsay brought forgotten founders back. Every empty node took all founders from the cluster's charter, and at a cold start its fellows
took them from it, and waited for them. So the empty node that was meant to end a wait began another. The simulator gave the charter only to
founders, and could not show that. It now gives it to every empty node, and only a founder takes its peers from it.

Folders of 0.1.0 and 0.2.0 have such names already, with no mark, and the full stop of an upgrade is a cold start. So in format 2, a
peer counts only if it has answered once or has a quarter. One with neither, and with no record, is dropped. That rule at first also left out the nodes that a
fellow had just introduced, so given-up nodes could serve again in format 2. Reading found it. A fellow now names only peers that it has heard or that have a quarter, and those count
for that round. We first kept them for good, and passed them on. But a fellow that still runs 0.2.0 names forgotten founders too.

## What no rule can check

Let X be cut off from A and B. In the first history, A and B are then destroyed. In the second, they rebuild X's replicas on C, the operator
forgets X, and all three lose power. X sees the same in both, and in the first `recover` must work. So it works in the second too.

A, B and C then start while X is silent. They see the same as if X had really died, and then they must serve, or a forgotten node would
hold up every cold start. So both sides serve. The argument is the same if an empty node took X's name, or if an earlier `recover` gave X up.
Each time the operator has told the others that X's folder is out of use, and only the operator knows that this is untrue.

The same holds for time. A node that was frozen with its clock, or cut off while it ran, has seen nothing that a brief restart would not show.

So the preview and [the manual](../docs/internals/faults.md#what-you-vouch-for) state these two conditions, and that erasing the lost folders replaces both.

## Merging incomplete copies

`recover` kept the value with the later time of day, which a wrong clock or a restore sets.

| Option | Verdict |
|---|---|
| Prefer the copy that has applied more | All three have usually applied the same, and a damaged index may hold an outdated row |
| Order the versions | They name writes, and have no order across nodes |
| Put the log's position into the item | Every replica must then agree on it, which needs a new format |
| **Each row notes a generation and an index at which its item was current** | Chosen |

Two values of a key are never current at the same point, so any such point orders them. A replica that copies its range
can therefore use its snapshot's. It adds about 6 to 10 bytes to a row, by the encoding, and older releases ignore it.

The random runs that were written for this still failed with those notes in place. A replica learns that its last entries
are committed only in memory, so after a restart they are in no index, and the merge dropped them. Now the member with the
most recent log, or the least applied of those, is the one that merges, and it then applies that log's rest.

They then found a refused write in the result. A node replays its log over a salvaged index, where a lost row makes a
condition such as "absent" hold. Such a row now keeps its predecessor's note, so that it loses to any later one.

Reading found two more ways in which a merge lost values that another copy had. A value that found no room stayed missing, and
its key was then removed; the blocks kept for lost rows made that likely on a full disk. A merge now takes those blocks if it needs
them, and is refused if it still has no room. And a request that was repeated beside a slow merge began a second one, which put
older rows over those that the first was fetching. A repeat now waits for the first one's answer.

A merge also went on without a member that had stopped since the preview. The request now names the survivors, and is refused
unless all answer.

A merge passed over rows whose blobs were damaged. Edits keep a key's blobs, so the later item and an intact blob can be on different
nodes, and it now joins them. A damaged row gives way to an older one only in a second pass, since the order of the copies
would otherwise decide, and an intact delta went though another copy had its base. Where it can't keep a later write that it knows of, or has only times of day to go by, it names the key.
Rows that 0.2.0 wrote can't be ordered afterwards: an outdated one looks like a current one.

A merge kept only the chosen node's receipts, and seed 91562 then applied a repeat twice: that node had found the first try void, as it had lost the
delta's base row. It now gathers the others' too, if their writes took effect. Our first guess was that the first try had been passed over, and that fix changed nothing.
The second saved those receipts before the log's last writes, where one could hold back its own write, or a later one under a reused idempotency key. Reading found that.
A conditional write or an edit that a start replays within a lost span now gets no receipt, and a key is named whenever another copy's receipt holds back an entry.

These cases stay open. Each needs `recover` to keep a damaged copy, and none names its key.

- A delete's receipt has no version, so a repeat in the log's tail applies again if this copy has lost the first receipt.
- A replayed verdict that was right gets no receipt either. If no other copy has one, as on a single node, a repeat of that append or conditional write applies again.
  Withholding it only where the row really is missing or outdated would be better.
- Under a reused idempotency key an expired receipt can win: the chosen node's own always does, and a put's beats a delete's.
