# Checking the promises from outside

Release 0.3.0 was checked with a client and a checker that share no code with it, and are not in this repository. The promises
were drawn from the project's goals and its manual. About 3.6 million requests under 575 faults gave no wrong byte, stale
read, lost write or torn scan. The project's own checks are in [docs/testing.md](../docs/testing.md).

## Method

Three to five real nodes each had a network namespace, credentials and ranges of 1 MiB. They were dev builds, and several
clusters shared five cores of a virtual machine at a load average of 35 to 70. Their folders were in memory, except for power cuts.

| Part | What it was |
|---|---|
| Load | 29 clients of HTTP and S3: puts of 20 bytes to 19 MiB, drafts of text and of random bytes, edits, appends, ranged gets, conditions, repeats, copies, uploads in parts, batch and prefix deletes, paged scans, listings and revocations. Backups and purges ran beside them |
| Faults on any node | Kills, reboots, stops, pauses and absences of up to 70 s or more, partitions in one or both directions, slow links, a node that runs an eighth of the time, and bursts of short faults on leaders |
| Faults on one node at a time | An empty disk; an old one, or one that had been replaced, beside a stale peer; flipped bits; files deleted or cut short. Health and `verify` were awaited after each |
| Power cuts | ext4 on a loop device, shut down without flushing its journal, on one node or all |

## Promises

All of these held.

| Promise | Check |
|---|---|
| Acknowledged writes survive, and cleanup loses and revives nothing | Cold and deleted keys are read throughout, and every key after a last crash of all nodes |
| Each key is linearizable, with conditions, edits and appends | A search for an order that explains the key's record. A scan's rows count as reads |
| A version is never reused; a repeated write takes effect once | Values and versions map one to one. A repeat within 280 s gets the first answer, or 422 |
| 429 and 503 mean not applied | Such a write may explain no read |
| A scan, a listing's page and a backup are each one point in time | Writers go round keys in several ranges in a known order, so a state must be a prefix of it |
| Clients see no compression, delta or piece | Each value's hash, and each ranged get against the whole value of that version |
| A node that is cut off refuses; a revoked key does nothing | Every request to such a node, or with such a key |
| After `purge`, no file holds what was deleted, overwritten or edited away | The folders are searched for marks in those values |
| An answer begins within 10 s; a node stays within 512 MiB | Every request to a node that was not itself paused, slowed or killed. The peak was 431 MiB |
| A rolling upgrade from the real 0.2.0, with a rollback, fails no request | In three without faults, only connections were refused, one was closed, and one cursor got 410, as documented |

## Results

| Commit | Runs | Requests | Faults |
|---|---|---|---|
| 0b9339e | Three nodes; the same from 0.2.0 | 382,544 | 56 |
| 9be85aa | Five nodes | 520,936 | 99 |
| f46759e | Bursts; faults while the releases are mixed | 807,224 | 95 |
| c90c30f | Power cuts under small saves; constant purges | 588,034 | 105 |
| ad60fa2 | Four nodes of 160 MiB, with bursts and purges | 219,510 | 24 |
| f6a8aca | Three nodes from 0.2.0; five with purges; power cuts | 808,842 | 175 |
| 41e06d0 | Three nodes from 0.2.0, with bursts | 229,086 | 21 |

The faults of 0.2.0 that the [changelog](../CHANGELOG.md#030) lists under damage, time, wrong answers and memory were also staged one by one,
last on f6a8aca. They include pauses and cut links of 11.5 minutes, with every kind of write waiting. The scenario
`large-values` passed four times in four, and `oncekv-faults soak --disks ext4 --faults power-cut` passed for six minutes on c90c30f.

## The check can fail

- Fourteen kinds of wrong answer were planted in two real records, five times each, and all 140 were caught. Among them were
  stale reads, lost and doubled appends, two winners of one condition, and torn scans.
- Of the staged cases, 17 were also run on 0.2.0 in the form that it was known to fail, and it failed them all. Three had to be
  sharpened first: the late manifest, the lost index row and the idle connections.
- With the log's syncs turned off, the cluster never became healthy after its first power cuts.

## Findings

No fix came of these.

| Seen | Verdict |
|---|---|
| Deleted keys' names were still in the index 12 minutes after a purge, in one of two runs that restarted a node meanwhile | A change of leader puts their expiry off, as [documented](../docs/purge.md), and `purge` says what is left. On the same folders, started again, they were gone after 337 s |
| `large-values` gets 507 for 122 to 237 of about 3,000 requests, with five keys on disks of 1 GiB | Unused pieces pile up under its faults faster than they go. They were gone about 70 s after the last |
| Of 240 slow clients that fetch one text of 16 MiB, a third or more of the downloads were broken off | Slow transfers [lose their memory](../docs/http.md#waiting-for-memory). Other clients' puts all succeeded |
| The runs up to c90c30f held a real bug, and missed it: an edit that races a purge and a change of leader | 44bb173 fixed it. Windows that narrow are for the simulator |

## Not checked

Torn sectors and a drive's cache, except by the project's own soak; XFS; separate machines; TLS; wrong clocks; stalled, slow or full disks;
drains; two processes under one name; incremental backups, and backups to a bucket; values over 70 MB; the times of failovers; runs of over 20 minutes.
The status beside a split's half was tried only by crashes during splits, which may not reach that state.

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
