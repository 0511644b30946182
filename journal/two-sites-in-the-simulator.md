# Two sites in the simulator

## The problem

Until 0.6.0 the mirror and restores ran only on real processes. Ten of that release's 16 open losses and wrong answers were theirs, and
[their random test](model-of-two-sites.md) could not replay a seed exactly, drew no fault of a node, and no split. Its model had to guess what each site should hold, and so gathered excuses.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the engine meets the simulator | At the nodes' own requests | Large values, rules, buckets and access checks live in the front ends, so it would skip those |
| | **At one HTTP exchange** | Chosen. The simulator already ran the front ends |
| How two clusters share a run | Each on a thread, with a barrier | Both could get every fault, but a run would no longer be one thread's |
| | **One follows the other's time, in steps of 4 ms** | Chosen. The second gets random faults only if they lose nothing synced. Which is the source is drawn, and changes within a run |
| What the target should hold | A model of versions, nulls and rules | That is where the excuses came from |
| | **Each folder has one writer, which lists it after each write** | Chosen. The check knows nothing of versioning. The folders' states must also have been current at one moment |

Values that expire have a folder of their own, since no listing would catch all of its states. There the check is only that a copy changes nothing by itself.

## Planted mistakes

| Mistake | Check | Runs until it showed |
|---|---|---|
| A promotion installs rows that no seal covers | `torn copy` | 16 |
| A round is sealed though a part is not whole | `stale copy`, `torn copy` | 4 |
| A target that has been written to follows its source again | `erased unasked` | 5 |

## What the first 105 runs found

No torn copy, and no loss. Twelve failed:

| Runs | What happened | Outcome |
|---|---|---|
| 5 | The mirror said that its source had lost writes. In the one that was traced, the source had been through many full stops, with no round in between | A range remembers four. It refuses and keeps its data, so it is a stated limit. The second site now has at most three |
| 3 | A version came back with another stamp, after `--overwrite` | The check's error: a copy may install a version again |
| 3 | The run took over 200 s | In the one that was traced, the writers went on through an absence of 12 minutes. They now rest with the load |
| 1 | A change of rules got 504 for good, beside a dead node | The known wait after half of the nodes have rebooted. The operator now forgets dead nodes. A promotion waits likewise |

A reader of the code then found three losses that these runs can't reach: with a source that was rebuilt from a backup, after a purge, and with two restores at once.

## Losses and restores

A `recover` and a rollback strike only the second cluster, which may be the source or the target. It runs ahead for that, and the first catches up afterwards. So the code that
recovers in other runs serves here too. The price: the mirror sends no new request in the middle of a recovery.

Restores use the engine's `Feed`, with made-up backups. A promoted standby must have one whose seal has been attempted since the last restore that ran alone.

## What it leaves out

Archives, a restore among other keys, access keys, and a prefix inside a bucket. A run with a `recover` has no large values, since a scan breaks off at one that has lost its pieces.
Disks fill only for seconds, and never with the copy's own rows.
