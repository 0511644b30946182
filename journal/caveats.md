# What became of the caveats of 0.5.0

The round's opening check of the manual listed bugs that were open only in this journal, pages that contradicted each other, and checks that had been loosened.
Each had to be fixed, listed as a known issue, or [shown to have no fix](limits.md). Those that had a script have entries of their own in `bugs/`. These are the others.

## Open only in the journal

| Item | Outcome |
|---|---|
| [Two S3 attempts across `finish-upgrade`](bugs/s3-attempts-straddle-finish-upgrade.md) | Gone with format 3, by reading |
| A relay of several messages | Shown by a story, and [fixed](bugs/long-relay-is-judged-in-pieces.md) |
| [Receipts in a short index](bugs/grown-rows-fill-the-disk.md), [a purge that left no byte free](bugs/purge-fills-the-disk.md) | See those entries |
| A purge of over six days | The command fails once it has taken too long, [also if its machine was suspended](bugs/purge-outlasts-a-suspension.md) |
| A change of timing failed four stories, which nobody traced | Their names were not kept. The same change failed five of 676 on `009e6d76`: see below |

| Story | Verdict |
|---|---|
| A range's first point | A bug, [fixed](bugs/first-point-gone-after-a-hand-over.md) |
| A lifecycle after `accept-clocks` | A bug, fixed: the sweep of versions rested for three hours after a walk that came just before the acceptance. We first took it for a lost acceptance |
| `recover` names an unapplied put | The preview also named a record that placement had logged in the same moment. That is right, and the story doesn't expect it |
| A short index refuses a delete | The delete was applied. The story assumed that an index which has just refused one write is still short. It now [waits for two refusals in a row](bugs/two-old-disks-beside-a-waiting-range.md) |
| The estimate of a catch-up | It was up to three times too long in over a tenth of the looks. It only informs |

## Contradictions

| The pages differed on | Outcome |
|---|---|
| Whether wrong clocks lose data, or end points | The product changed: see [the time of expiry](time-of-expiry.md) |
| How many known issues lose data | The README lists each |
| Whether unseen damage counts as a fault | It does. The README's rules now name `verify` |
| Whether a first node's old disk serves stale data | [Fixed](bugs/first-disk-serves-alone.md), unless its settings go back too |
| Whether deletes work after a 507 | One that keeps a version adds a row and frees nothing, so no store can always take it. Both pages say so. Other refusals are bugs |
| Whether a repeat within five minutes applies once | If it arrives by then. [No receipt of a finite life can do better](limits.md) |
| Whether a node's death fails a write | A plain one may end as unknown. Only a stored receipt avoids that, which `exactly_once()` asks for |
| Whether anything shows half of a batch | Only `recover`, which is beyond the fault model, a mirror's target, and a cluster in the middle of a restore |
| Whether a node stays within 512 MiB | Not under a mixed crowd, which is a known issue |
| Whether 29,200 seeds all pass | That was of a commit before 0.4.0, and is gone from the page |
| A snapshot with memory | The advice to remove the witness first could not be followed, and is gone |

A delta's base has two copies while a voter has been away for 50 s. That stays: so has any value that is put meanwhile.

## Checks

| It accepted | Now |
|---|---|
| Any batch after a recovery | Only those that have a key in a recovered span leave the record. A batch that `recover` tears has such a key, so it still passes unnamed |
| Any error of a read; `TooManyVersions`, a mismatch or `TooLarge` with no cause | `causes.rs` asks for the cause, and `TooLarge` fails the run. `Unavailable`, `Overloaded` and `Unreadable` are still bounded only by the checks of progress |
| Any stamp for a key that had been in a batch | Two for each version |
| Only a command's first answer was ever lost | `lost_answers.rs` spoils each in turn, for every call too |
| Any 410 | The simulator asks for a cause, with [wide excuses](../docs/internals/simulator.md). So does the soak, unless an earlier release takes part |
| Any written-off folder was erased | `written off` asks for a cause. It first failed in seed 2002893, where a node had gone down as it joined, and the upgrade had rightly gone on without it |
| `old_format`, any number of times | Not in answer to an attempt that was sent once every node had the format |

These are as they were: the simulator ignores the answer to a wait for changes. CI runs neither `plant` nor the cases' controls.

Three checks failed sound runs, and were replaced:

| Seeds | The check's fault | Now |
|---|---|---|
| 902828 of `b5a43ece` | The batches of crowded runs didn't count as batches, so their keys could show only one stamp | Every batch is noted as it is sent |
| 903448 of `b5a43ece` | A lifecycle had to act in time, though three clocks had jumped, and the nodes had logged a leap | It has the same exception as `expired late` under a rule |
| 2000333, 2001462 and 2002978 of `b6dc3840` | A purge excused a 410 only once it had been answered. Each of these came within 80 ms of its beginning | It counts from when it is sent |
