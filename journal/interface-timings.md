# How long each command takes

The aim was to set each command beside its physical limit, and to close the worst gaps that lie in the HTTP API, the
client or the commands.

## Method, and how far to trust it

`bench/interfaces.sh plain` and `bench/interfaces.sh tls` at 13e8de8, built for release without LTO. Three nodes and the
client shared 22 cores of an AMD EPYC virtual machine and one uncapped disk, so each byte was written to that disk three
times.

**The machine was overloaded by other work (load average 55 to 195), and each column is one run.** A synced 8 KB `dd` took
14 ms, and the same load of small keys ran at anything from 7,000 to 24,000 puts a second. So read these as upper bounds.
Differences under about two times, including most of those between the columns, are within the noise.

| | Plain | TLS and a token | Beside it |
|---|---|---|---|
| Lone 8 KB put, client crate (median) | 1.7 ms | 1.6 ms | One round of syncs |
| Lone 8 KB get, client crate (median) | 0.32 ms | 0.19 ms | Two loopback round trips |
| `put`, 8 KB (median of 21) | 17 ms | 29 ms | `--version`: 7 to 10 ms |
| `get`, 8 KB | 16 ms | 43 ms | The same |
| `put`, 16 MiB | 76 ms | 145 ms | One synced copy by `dd`: 49 to 53 ms |
| `get`, 16 MiB | 40 ms | 59 ms | |
| `backup`, 1 GB of documents, to a synced file | 2.9 s | 3.0 s | `dd` reads it in 0.8 to 1.0 s, and the archive is written too |
| `restore`, the same | 2.4 s | 4.4 s | `bench` loads as much in 4.0 to 4.3 s |
| `cp -r` up | 1.8 s | 4.4 s | The same |
| `cp -r` down | 2.8 s | 5.5 s | As `backup`, and 6,667 files to create |
| `verify`, 1 GB | 1.7 s | 1.2 s | Three copies to read |
| `rm -r`, its 6,667 keys | 0.25 s | 0.53 s | |
| `ls`, a million keys | 1.7 s | 3.3 s | `curl` took 1.9 s where `ls` took 2.1 s, in an earlier run |
| `ls -d`, their 10,000 folders | 0.19 s | 0.47 s | |
| `backup`, a million keys of 100 B | 3.9 s | 4.8 s | It makes 2 GB of tar |
| `verify`, the same | 6.9 s | 7.1 s | |
| `rm -r`, the same | 35 s | 46 s | Putting them took 70 and 152 s |
| `dev`, first start | 0.71 s | 0.67 s | |
| `dev`, stop and restart, with a million keys | 0.59 and 0.29 s | 0.85 and 0.38 s | |

Once each, by hand and without TLS: `dev --nodes 120` was ready in 14 s, and `node drain` moved 472 MB off one node of six
in 5 s.

## What was changed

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

## What was left

- A backup reads one page of about 2 MiB ahead, so it gets about a third of this disk's speed. That is still over three
  times a basic cloud volume's.
- A tar entry with its extended header takes at least 2 KiB, so archives of tiny values are large until compressed.
- Starting a command costs about 7 ms more with the allocator's huge pages than without: see
  [the front ends' memory](front-end-memory.md).
