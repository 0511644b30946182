# Backups at scale

**The problem.** A backup was one scan into one tar file. That is one disk's speed, so ten weeks for 600 TB, and any
node's restart ended it. A restore lost times, buckets and access keys. `restore` also misread other programs' archives:
it stored a POSIX sparse file's map under the name `GNUSparseFile.N/…`, and kept the older of two copies.

## What point a large backup stands for

| Option | For | Against |
|---|---|---|
| One scan, shared by all machines through its cursor | One point | It dies with any node, so nothing resumes; and a day's overwrites would have to be kept |
| Keep old versions for as long as a backup runs | One point, resumable | The same space, and a change to cleanup, catch-up and the index |
| **A scan for each part** | Any part can be done again, by any machine | One point for each part only |

We took the last, and get one point back another way: a `--since` in one file is a single scan that reads only changed
values, and a chain stands for its last link.

## Finding changes

Comparing `Last-Modified` with the earlier backup's time needs no list, but it trusts clocks, misses deletes, and misses
restored values, whose times are old. So each backup lists every key's version: 6.5 bytes a key with zstd for the benchmark's
keys. Fetching changed values with gets would mix points in time, and scanning all values would cost a full backup. So a
cursor may now skip ahead, which took one line in the HTTP front end.

The last listing also makes a restore simple. A value counts if that listing has its version, so each key is put once,
archives go in any order, and memory does not grow with the keys.

## Parts

Cutting at ranges alone would make 600 TB of 1 GB objects a single part, as a range counts only their manifests. So the plan
lists the keys first. For values of 100 bytes that makes a backup take 1.5 times as long; for documents it doesn't show.

The first version read each part from its range's leader. With disks capped at 10 MiB/s, three nodes gave 21 MB/s and
twelve gave 76: the node that led most was still being read when the others had finished. Reading from the least busy
replica gave 32, and 86 and 97 in two runs, and every disk then read the same amount to within 6%. The ratio fell, since
three nodes had more to gain.

On later code, twelve nodes gave 77 to 83 MB/s in four runs, against 31 to 33 for three: 2.4 to 2.7 times, where the goal is
3. Every disk was at its cap, but together they read 1.4 to 1.5 times what the backup held (1.2 in an earlier run). We guessed
that placement was still moving ranges, and counted: it moved 0 to 3 MB. It was the scrub, whose 4 MiB a second is two fifths of such a disk. It now slows
beside clients: 107 MB/s, against 82 just before (one run each, on a busy machine).

Machines agree through create-only files in the destination. Fixed shares (`--share 2/5`) would be simpler, but a dead
machine's share would wait for an operator.

## Secrets

A hash would do for bearer tokens, but checking an S3 signature takes the secret itself. A passphrase would be one more thing
that a default run lacks. Leaving secrets out would make every client's key useless. So the nodes seal them under the
first admin key, which an operator has to keep anyway, and the API still gives out no secret. A restore into a cluster that
has had keys leaves them out by default, or it would undo revocations.

## Kept versions

| Choice | Options | Why |
|---|---|---|
| The unit of a change | A key with all its versions; **each version** | A draft with 4,000 versions would be saved whole every night |
| Finding changes | The change feed; **comparing listings** | Erasing a version leaves no tombstone, so a chain would bring back destroyed and expired ones. Ranges that have never kept any still use the feed |
| Restoring | A command that inserts a kept row; **writing them again, the oldest first** | A row's place is a stamp of its range, on which catch-up and salvage rely. Ordinary writes also make the deltas and pieces again |

The price is that a restore must reverse each key's versions, and that they count as replaced at its time. Ranges with versions list all their keys in each backup.

## Compression

An archive is Zstandard frames of 2 MiB, at level 1, so that threads can share the work and `tar` still reads it as one stream. Compressing each value would leave tar's 1.5 KiB of headers for each key,
and `tar -x` would no longer give the values. The summary has a frame of its own, so `--since` still reads only a file's end.

2 GB of text drafts on reference disks took 2,107 MB and 15.8 s plain, and 570 MB and 15.3 s compressed, in one run. Other levels were not timed.

## Libraries

- **`tar`** splits extended headers at line ends, so an attribute with one breaks it, and it knows no POSIX sparse files. It
  still writes. **`tar-core`** reads; we guard the two places where it differs from GNU tar: it goes on past one block of zeros, and
  applies no global header.
- **`object_store`** gives both destinations, with retries and create-only puts. It reads a local file 8 KiB at a time through
  another thread: a check of 1 GB took 2.8 s, and 0.23 s with the file read directly.
- Moving the archive's writer to a thread of its own first cost 55,000 context switches a GB, and made a backup 1.7 times as
  slow. A task now reads ahead in batches of 2 MiB.

## Speed

`bench/run.py --disk-gib 1 --disk-mib-s 10 backup-3 backup-12` fills capped disks to 40%, and backs up into memory while
overwrites take 30% of their write speed. The nodes and both clients shared 8 cores, for one run at `bf42958`.

| Nodes | The disks' limit | Backup | Put p99, before and during |
|---|---|---|---|
| 3 | 31 MB/s | 33 MB/s, a little from cache | 6 and 5 ms |
| 12 | 126 MB/s | 117 MB/s | 83 and 10 ms |
