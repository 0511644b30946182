# Large values: pieces above the core, and collecting them without a clock

A value had to fit one write, 16 MiB, and a multipart upload was joined into one, so its bytes were written twice.

## The shape

| Option | For | Against |
|---|---|---|
| Raise the limit in the core | No new records | A value is one message, one batch and one buffer, on every replica |
| Pieces in the internal key space, and a manifest at the key | The core is unchanged; pieces spread over ranges | Something must find the pieces that nobody wants |

Pieces have 1 MiB. A range of 64 KiB may straddle two, so pieces of 2 MiB would read 4 MiB, against a goal of 2.5.

A receipt compares the fingerprints of values. A retried put has new pieces, so a manifest that named its bundle would get
422. The bundle's id is in an attribute instead, and the manifest depends only on the content.

The first plan gave each part a record of its own. Judging a part then takes a read of its object's manifest, and 600 TB has
75 million parts. With one record a bundle, a look at the object's attributes is enough.

## Who deletes

| Option | Why not |
|---|---|
| The put or delete that replaces a manifest | It would have to read first, which slows every small write, and a crash still leaks |
| The core reports what a write replaced | Quicker on a large cluster, but a crash still leaks, so a walk is needed anyway. It could be added |
| One elected node walks everything | An election needs puts, and a full disk refuses them just when space must come back |
| **Each node walks the ranges that it leads** | Chosen. It adds no key, and a dead node's share moves with its leaders |

The hard case is a writer that dies, or only seems to, just as it writes its manifest. The record and the key are in
different ranges, so no write covers both. The writer seals the record, writes the manifest, and settles the record. An open
or settled record can be collected safely whatever the clocks do. A sealed one is the problem:

- Fencing the write with its idempotency key would last only as long as a receipt, and the client's key needs that field.
- Letting the collector finish the write fails on an absent key, which can become absent again, and needs puts.
- Resting on time failed: a paused node wrote its manifest after 6.5 minutes. So the write is now [fenced](late-changes.md#a-manifest-is-fenced-without-time).

Collectors count rounds and never compare times, so a clock that jumps by a year brings forward one round. Abandoned
multipart uploads count sweeps in the same way. The counts are also stored, or nodes that restart often would never reach them.
With one node a year ahead and a lifetime of 48 s, an upload went after 49 s.

## Readers

A grace period alone would fail a slow download, and any long backup. So a read that lasts over 2 s writes a hold, and a
collector waits for the holds that existed when it found the value unwanted. Later holds don't count, or a key that is always
being read would keep all its old versions. A scan's hold begins with its second page. Beginning with the first would make
each cursor that is never followed cost a write.

## Pieces that piled up under faults

The scenario `large-values` replaces about 45 MB a second on a cluster that holds 1.2 GB, and restarts a node every ten seconds or so.
Its puts got 507 for 4 to 8% of all requests.

The guess was that rounds of 5 s were too long for nodes that live so briefly. Rounds of 1 s alone didn't help. A log of each round showed why:
about 19 scans that faults had cut short held 50 replaced values, though each could show two at most. A collector took for a reader every scan
that existed once a value had been unwanted for 10 s, so also those that began after it was replaced, and those whose node had since crashed.

| Option | Why not, or why |
|---|---|
| Shorter waits when space is short | A cluster that is always 80% full would break its slow readers |
| Compare a scan's start with the time of the overwrite | It trusts clocks |
| **Ask a scan that has not been renewed what it has at the key** | Chosen. It is exact, and a scan that is gone says so |

The question counts as a use of the scan, so its cursor may last up to a minute longer than its large values. Each collector asks only once.

| Dev build, folders in memory, three cores, seed 1 | 507s | Requests |
|---|---|---|
| Before | 85 | 2,177 |
| Rounds of 1 s | 206 | 2,984 |
| And asking the scans | 0 | 1,510 |
| The final code | 0 | 1,417 |

The runs differ in their faults' timing, and the last two shared their cores with a compiler. They stored 3.8 and 3.6 GB, and the first 3.6.

## Written 1.24 times

The first measurements on the reference disk gave 1.04 to 1.06 for boto3's parts, but 1.22 to 1.29 for one stream, at 80 to
88 MB/s. The guess was cleanup. The counters said otherwise: the log itself had saved 699 MiB for 572. A stream's keys rise,
so all 16 pieces under way lie in the half that a split takes away. They were written behind the split, made void, and
written again in the new range, once in every 32 MiB.

Scattering the keys would have saved only half of that. Instead a leader now holds back writes to keys that its proposed
split takes away. That helps any load with rising keys. In the simulator, 400 such values went from 1.22 to under 1.03, and
the stream went to 1.015 at 103 MB/s.

## Checked on real processes

| Run | Result |
|---|---|
| Two minutes of puts by three routes, deletes, gets and scans, with 14 kills and a pause | No wrong or mixed value. Of 668 MB of unused pieces at the end, none was left 15 s later |
| 5 GiB in one S3 put, copied and read, on one node | Right, in 170 MiB. The copy took 12 s, and boto3 took its answer at the first try |
| 10,000 parts, 52 GB of mostly zeros, on one node | Completed in 2.5 s. Its pieces were gone 83 s after a delete |
| 100 puts of 30 MiB at once through one node, then 100 gets, then 500 readers that never read | All stored and read back; 321 MiB at the peak |
| An upload begun on release 0.1.0, and finished after the upgrade | Right |

Small values were compared just before and after the change, at a mean of 40 KB, on a machine too busy to compare speeds.
Through HTTP the nodes took 11.5 to 13.5 CPU-seconds a GB before, and 12.8 to 13.0 after; through S3, 16.7 to 19.2 and 16.1
to 19.6. They make no further call to the store.

No value of 1 TiB has been stored.

## On capped disks, in release 0.2.0

| 600 MB, through | Put, MB/s | Written | Get, MB/s |
|---|---|---|---|
| boto3 with its defaults, in parts | 99 | 1.02 | 104 |
| S3, in one request | 103 | 1.02 | 105 |
| HTTP | 94 | 1.02 | 101 |
| `oncekv put` and `get` | 98 | 1.02 | 105 |

`bench/large.py` gave these, as the slower of two runs, on a machine with other work. Each of three nodes has its own ext4 disk, capped at
105 MB/s each way. "Written" is the kernel's count for the worst disk, over the value's size. No node took more than 246 MiB
of memory.
