# How long each feature takes, through each interface

The aim was to set each one beside its physical limit, and to close the worst gaps. The results are among
[the first release's figures](first-release-figures.md#each-interface).

## Method, and how far to trust it

A first round, at 13e8de8, timed only the commands, on a machine at a load of 55 to 195. The second used
`bench/interfaces.py`, which adds HTTP, S3 and drains, measures the limits in the same run, and checks counts and bytes. It
had six cores, but shared the disk and the kernel's threads with other work (load 25 to 75).

**So differences under two times are noise.** Loading a million keys took 49, 58, 81 and 78 s in four runs, and a synced
write of 8 KB took 0.2 to 0.4 ms in five and 4.0 ms in one. The changes below were chosen from profiles, not from those times.
From 200 MB to 2 GB, and from 100,000 keys to a million, most times grew 7 to 17 times. Ten million keys were not tried.

## The first round's changes

**`rm -r` was the worst gap.** It sent one request a key, and the client alone used more CPU than a node did. It now sends
250 keys a request, to `POST /v1/delete`. For 150,000 keys, old and new in turn on one cluster, twice:

| | Time | The client's CPU |
|---|---|---|
| One key a request, 256 at a time | 15.6 s, 14.4 s | 6.1 s, 6.2 s |
| 250 keys a request, 4 at a time | 6.1 s, 5.3 s | 0.3 s, 0.3 s |

What is left is one log entry and one index update a key. Deleting a span in one entry would remove that, but the index
has no range delete, and each value's space must still be counted as dead.

**`verify` of small values** is paced by the nodes, at 4,000 keys a tick for each range. Checking four ranges at a time in
place of two took a million keys from 13 s to 7 s.

## The second round's

| | Before | After, in three runs | Its limit in those four runs |
|---|---|---|---|
| `backup`, 2 GB | 6.5 s | 3.3, 4.7, 4.2 (TLS) | 3.1; 3.8, 3.1, 2.7 |
| `cp -r` down, 2 GB | 7.4 s | 3.6, 3.6, 4.9 (TLS) | The same |
| S3 batch deletes, a million keys | 66 s | 49, 51, 51 (TLS) | `rm -r`: 36; 33, 41, 37 |

**Downloads spent their time changing threads.** A backup of 1 GB to `/dev/null` took 2.4 CPU-seconds where `curl` took 0.3
for the same scan, and 40% of its profile was in futexes: each piece of the answer went from the connection's thread to the
command's. Commands that don't upload now run on one thread. A wrong guess was page faults; with the allocator's purging
off, the time was the same. A backup also syncs its file as it goes, where it used to leave all of that for the end.

Part of the gain of `cp -r` may not be ours. Half of one profile was ext4 passing over recently deleted inodes.

**S3's batch deletes** went in rounds of 128, each waiting for a sync. They now all go at once, as those of the HTTP API do.

**`rm -r` was also unsafe.** After an unknown outcome it sent the same keys again, so the first request could still land
after the command had returned, and delete what had been written since. An idempotency key would leave a record for each
key. Each delete now names the version that was listed, which costs no record: 33 to 41 s for a million keys, and 35 s
in the first round. This was found by reading.

## What was left

- **A lone put of 8 KB** takes 1.5 to 1.9 ms, against 0.2 ms for a synced write. It crosses several threads on two nodes,
  whose syncs share one disk here. It was not profiled.
- **Tiny values cost CPU.** A delete takes about 23 µs on each replica, and the profile is flat: allocation 13%, copying 6%,
  comparing keys 4%. Deleting a span in one entry would need a range delete in the index.
- **`restore` of tiny values** takes 1.3 to 2 times as long as loading them, as each put also stores an idempotency record.
  Without one, a late put could bring back a key that was deleted after the restore.
- **A drain** takes five or six times as long as copying its data. Copies are paced, to keep clients' latency.
- **An S3 put of 16 MiB** takes 13 to 32 ms more than one through HTTP without TLS, as its MD5 begins only once the body is whole.
- **A command with TLS** takes 10 to 15 ms more than one without. A third of its profile is big-number arithmetic in `ring`,
  for the handshake.
- A scan reads one page of about 2 MiB ahead, which gave `curl` 700 MB/s here.
- A tar entry with its extended header takes at least 2 KiB, so archives of tiny values are large until compressed.
- Starting a command costs more with the allocator's huge pages than without: see
  [the front ends' memory](front-end-memory.md).

## Release 0.3.0 beside 0.2.0

`bench/features.py` ran three times on each of `8ca5414` and `fd8cc3f`, in turn, on five cores of a machine at a load of 60 to 115.
[What each interface costs](../docs/internals/interfaces.md) has the method and the medians of the newer one. These are the three runs, in milliseconds.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| 4 KiB of a 15 MiB text | 25, 16, 16 | 2.3, 1.0, 1.9 |
| 4 KiB of 15 MiB of pictures | 7.7, 8.1, 8.7 | 2.5, 2.1, 1.9 |
| Put of a 15 MiB text | 89, 98, 76 | 120, 110, 120 |
| Put of a 400 MB text | 810, 660, 710 | 570, 770, 670 |
| 10,000 files: `cp -r` to the store | 2400, 2000, 1700 | 2000, 1500, 2300 |
| 10,000 files: `cp -r` from the store | 2800, 1400, 1500 | 2300, 1500, 3000 |
| 10,000 files: HTTP scan with values, after a restart | 2100, 2000, 1700 | 2300, 1800, 2200 |
| 10,000 files: S3 listing | 55, 64, 52 | 110, 120, 97 |
| 10,000 files: `backup` | 2500, 2500, 1800 | 2700, 1800, 2100 |
| 10,000 files: `restore` | 1900, 1500, 1500 | 2400, 1800, 2700 |
| 10,000 files: `verify` | 1500, 970, 960 | 1200, 900, 1000 |
| 10,000 files: `rm -r`, which is `POST /v1/delete-prefix` | 46, 74, 61 | 190, 170, 110 |
| 10,000 files: S3 listing and `DeleteObjects` | 320, 290, 270 | 530, 350, 490 |
| 10,000 files: `purge`, once the folder is deleted | 970, 830, 580 | 4000, 2000, 2500 |

Ranged gets of long values gained most. Other single requests were mostly within 1.5 times of 0.2.0, and more often slower than quicker.

**`rm -r`, the S3 listing and `purge` were two to three times slower, by their medians**, and S3's deletes and `restore` 1.6 to 1.7 times. This was found after the code had closed,
and nothing was changed. The likely cause of the first two is that a surge now splits a range early: the same folder lay in 8 to 16 ranges, against 3 to 5, and a page or a
step over several ranges costs more. In two more runs, `rm -r` took 65 to 222 ms against 46 to 87, and `restore` was no slower. A purge now also erases the names in receipts,
of which the restore had left one for each key. Neither cause was confirmed with a profile.

`bench/interfaces.py --keys 100000 --bytes 200000000` ran in the same way, with random bytes. These medians were over 1.6 times those of 0.2.0, and none was looked into.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| `verify` of 100,000 values of 100 bytes. It now checks the whole index too | 130 | 370 |
| `rm -r` of 200 MB of documents | 17 | 42 |
| Draining one node of four, with those documents | 2,500 | 6,600 |

Also left:

- A put of up to 16 MiB is compressed and checked on one core, so 15 MiB takes as long as 40 MB in pieces.
- An S3 put of 400 MB takes twice as long as one through HTTP. Each piece's MD5 ends before the next piece is taken from the connection.
- Stopping all nodes at once often takes the full 5 s that a node allows itself, in both releases.

One early run had puts of 40 MB at up to eight times those of 0.2.0. Sixteen puts on each showed no difference, so the script now times each large value three times.
