# Checking the promises from outside

Release 0.3.0 was checked twice, each time with a new client and checker that share no code with it, and are not in this repository.
The promises were drawn from the project's goals and its manual. In the last check, 20 million attempts at requests under 611 faults gave no
wrong byte, stale read, lost write or torn scan. The project's own checks are in [docs/testing.md](../docs/internals/testing.md).

## Method

Three to five nodes, built for release, each had a network namespace, an ext4 disk, and ranges of 1 to 32 MiB. Two or three such clusters
and their clients shared eight cores of a virtual machine. A run took from one to eight minutes.

| Part | What it was |
|---|---|
| Load | 80 to 240 clients of HTTP and S3: small saves, edits and appends above all; text and random bytes of 10 bytes to 20 MiB; ranged gets, deletes, conditions, repeats, uploads in parts, paged scans and listings. Backups and purges ran beside most runs |
| Faults on any node | Kills, stops, pauses, stalled flushes, absences of 25 to 64 s with repair, drains, and partitions in one or both directions |
| Faults on one node at a time | An empty disk, or an old or replaced one, half the time beside a stale peer; overwritten bytes; a file deleted or cut short. Health was awaited after each, and `verify` after damage |
| Power cuts | On one node, two or all; also during recovery, a purge and `finish-upgrade`. A drive in memory lost all writes since its last flush, or random writes, pages or sectors. In two runs, ext4 on a disk that the kernel capped was shut down instead |
| Separate machines | Five virtual machines of two cores, and one for the clients. They had 21 power cuts (15 of all five), 9 partitions, 2 pauses, and one machine replaced. The last 14 cuts were on disks capped at 1,000 operations a second |

## Promises

All of these held.

| Promise | Check |
|---|---|
| Acknowledged writes survive, and cleanup loses and revives nothing | Most keys have one writer, so a value may be seen only from the start of its write to the end of the next. Every key is read after a last power cut of all nodes |
| Each key is linearizable, with conditions, edits and appends | For keys with many writers, a search for an order that explains the record. Appends that race must each appear once, whole and in time order |
| A version is never reused; a repeated write takes effect once | Values and versions map one to one. A repeat within 250 s gets the first answer |
| 429, 503 and 507 mean not applied | Such a write may explain no read |
| A scan, a listing's page and a backup are each one point in time | There must be one instant, within the first request, at which every key could have had the state shown |
| A backup and its changes restore what the cluster holds | Bytes and times are compared at a run's end, if it had backups and room |
| Clients see no compression, delta or piece | Each value's hash, S3's ETags, and each ranged get |
| A node that is cut off refuses | Every request to such a node. See the first finding |
| After `purge`, no file holds what was deleted or overwritten | The power is cut, and the folders are searched for marks in those values and names |
| An answer begins within 10 s | Every request to a node that was not itself stopped, paused or stalled. A third of the small requests waited that long |
| A node stays within 512 MiB | The peak was 415 MiB. It was not measured on the separate machines |
| An upgrade from the real 0.2.0, with a rollback, keeps all of these | Four upgrades, with faults while the releases were mixed |

## Results

The counts include connections that a stopped node refused.

| Commit | Runs | Requests | Faults |
|---|---|---|---|
| 0eac4ee | Nine: three to five nodes; from 0.2.0; capped disks; full ones | 6,799,284 | 208 |
| 87aceaa | Long absences; power cuts under small saves | 3,089,476 | 50 |
| fd8cc3f | Seven, of all those kinds | 5,782,216 | 199 |
| fbb03ed | From 0.2.0; five nodes | 1,276,604 | 50 |
| fbb03ed | Separate machines | 1,542,046 | 33 |
| 5f4bbe9, whose product code is the release's | From 0.2.0; five nodes; power cuts at 600 operations a second | 1,498,138 | 71 |

## The check can fail

- Fifteen kinds of wrong answer were planted in a real record, three times each, and all 45 were caught. Among them were stale reads,
  revived keys, lost and doubled appends, two winners of one condition, and torn scans, listings and backups.
- A build whose replay dropped its last two batches gave 113 violations in six power cuts.
- That build also counted where replay found its headers. About half were in [annexes](annexes.md), so the load does reach them.

## Findings

No change to the code came of these.

| Seen | Verdict |
|---|---|
| A node that was cut off answered two requests | They were later pages of scans that had begun before the cut, at those scans' point in time. Staged again, all 288 new scans got 503, and later pages got 200 or 410. The manual had said that such a node refuses all scans |
| S3's ETag for a value from the HTTP API has a dash where the version has a dot | Neither API takes the other's spelling. The manual had said that they are the same |
| Disks of 96 MiB with 40 MB stored refused nearly all puts with 507, for up to a minute, with or without a purge | The index had grown to 36 MB, probably with the records of idempotency keys. Puts resumed unaided |
| Just after a restart, `WRITTEN/SAVED` in `status` can be in the thousands | Few bytes have been saved by then |
| The runs up to fd8cc3f held real bugs, and missed them. One strands a split's upper half | The [simulator](simulator.md) found that one. Windows that narrow are for it |

## Not checked

TLS and credentials; `recover`; XFS; wrong clocks; slow links; nodes that join under a new name; two processes under one name; damage to the
index; copies, and batch and prefix deletes, under faults; backups in parts; values over 20 MiB; the times of failovers; runs of over ten minutes.
Sorted files appeared under the load, but no fault was aimed at sorting. The separate machines' power cuts keep direct writes, and tear none.

## The first check of this release

It ran from 0b9339e to 41e06d0, before the annexes, on dev builds: 3.6 million requests under 575 faults, with no wrong answer. All 140 planted
answers were caught. It covered some things that the last check did not: credentials and revocations, copies, batch and prefix deletes, slow links,
and upgrades with no faults, which failed no request but as documented.

It also staged the faults of 0.2.0 that the [changelog](../CHANGELOG.md#030) lists under damage, time, wrong answers and memory, last on f6a8aca.
They include pauses and cut links of 11.5 minutes. Of those cases, 17 were also run on 0.2.0, which failed them all.
It too missed a real bug: an edit that races a purge and a change of leader, which 44bb173 fixed.

## Earlier releases

The checks of 0.1.0 and 0.2.0 used `oncekv-faults`. They found no wrong answer either, and missed the faults that the next release fixed.
They did find these:

| Release | Symptom | Fix |
|---|---|---|
| 0.1.0 | An emptied node was never refilled | New space is kept for a second after someone has waited for it |
| 0.1.0 | A node that had missed 1 MB received 67 MB | Once an entry is applied, the index decides what is sent |
| 0.1.0 | 503s during a rolling restart | Requests wait while the disk opens |
| 0.1.0 | A leader with a frozen disk kept its range | A stalled leader resigns |
| 0.1.0 | Answers after more than 10 s | One deadline for the whole request; puts that can't be forwarded in time get 429 |
| 0.2.0 | A scan that a crash had left kept every unused piece | A cursor carries its scan's span |

`oncekv-faults` cuts power with a drive in memory behind FUSE, since shutting ext4 down keeps direct writes, and tears none.
