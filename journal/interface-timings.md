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
