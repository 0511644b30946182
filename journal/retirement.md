# Retiring replaced folders

## The problem

[The fence](fence.md) makes one returning folder harmless. Release 0.4.0 added ranks, which are dates, to say which of two running folders keeps a name.
Neither helps while the successor is down. n2 and n3 were replaced in turn, each until `HEALTHY`. n1 stopped, the successors took puts and crashed,
and n1 started with both old machines. 21 of 21 reads were stale, under `HEALTHY`. When the successors returned, four folders of five were written off.
No disk had been lost, and n1 knew both successors.

Four more known issues came from dates deciding. Since 0.3.0, 15 commits had touched ranks, lineages, admission and write-offs, and 3 the fence and doubt.
That second layer lay in `host`, which the simulator doesn't run.

## The options

A small exhaustive model tried them: one range, one put, and replaced folders that may run at any time.

| Rules | Faults | Result |
|---|---|---|
| Those of 0.4.0 | Two replacements in turn | Loses a write in 10 steps |
| Admit a folder only by a committed entry, as Kafka's KRaft does | n3 dead, n2 rebooted, an empty n3 | Never serves: nothing commits until the empty node has answered |
| Retire the predecessor at first contact | Two bare mount points, then the real disks | Never serves |
| Retire by an entry once the successor is whole; also with health waiting for it; also with greetings carrying it | Two replacements in turn | Each loses a write: the second empty node counts the first retired folder's answer |
| All three, and a node drops its answers when it hears of a retirement | Two replacements; three; one and an old copy | Holds: 1.1, 3.8 and 9.5 million states |

An id for each folder in every descriptor would close the same bugs. It would change about 3,000 lines, and each replaced disk would change the members of all its ranges.

## What was built

[The protocol](../docs/internals/protocol.md#when-several-directories-were-replaced) lists the rules. The set is the one that `node forget` already kept. Choices that the model leaves open:

- **Where a name's earlier folders are kept.** Each gets a key of its own, written before the node's record is replaced. In the record itself, two blind puts could lose one.
  A cluster in which nothing is replaced writes nothing new.
- **When a successor is whole.** When the cluster is otherwise healthy, or when its own counts agree and it is safe to stop. With only the first, a cluster that is degraded
  for zones or space would never retire anything.
- **How placement knows that a node has stored the set.** It asks, once for each boot and each growth. A set in each report would cost every node every second,
  and a digest never matches a node that knows more, as after `recover`.
- **When answers are dropped.** Once the host has stored the set and cut the links, and not when the node first hears. Otherwise the retired folder could answer again.
- **Two running namesakes.** The one on record stays. A process is ended only by a judge that placement has answered in the last 3 s, since two judges with different records
  would end both. Otherwise it is told to call again.
- **Two folders that bar each other** write neither off. Retired folders that meet only each other could have retired a real one.

## What went wrong on the way

- Health did not wait for a node's *first* record. A founder that was stopped within moments of the first `HEALTHY` had none, so its successor retired nothing.
  Two tests on real sockets found that.
- A predecessor that woke from a pause turned its successor away, which then ended. It judged before its first tick, by a flag that still called its records current,
  and before it had looked at the successor's set. The flag became a deadline, and a rival that the caller knows to be retired has no claim. The fault test `hung-node` found it.
- The test of two bare mount points found [an older bug in splits](bugs/split-names-empty-folders.md).

## What was deleted

Ranks, `confirmed`, `accepted` and uptime no longer judge in format 5. What release 0.4.0 needs beside it is in `host/peers/ranks.rs`, and goes with format 4.
Watching an uncallable successor's messages is gone, so in format 4 such a successor and its predecessor take turns, which the fence makes safe.

## What is left

A start on a bare mount point that fills up retires the real disk. That loses nothing, as the ranges were sound without it, and the real disk [catches up once it is mounted](bugs/retired-folder-put-back.md).
Two retired folders and a copy of a third from before both, which meet only each other, can serve stale values. That is three wrong folders at once.
