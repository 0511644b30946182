# What the fixes of 0.4.0 cost in speed

Release 0.3.0 (`071e396`) against `7061d9f`. On three nodes, puts of 8 KiB are 14% slower, and 17% with an idempotency key. On a single node they are
15 to 33% slower. New text and random documents lose about 1%. In all of those, every run is slower than every run of the release.
Edits are probably 10% slower, but their runs overlap. Whole autosaves, gets and scans show no change beyond the noise. Nothing was tuned.

## The runs of `7061d9f`

Cells give the runs in their order. No request failed, no answer was wrong, and the replicas ended caught up.

| Case | Unit | 0.3.0 | `7061d9f` | Change of the median | That median, against the release's range |
|---|---|---|---|---|---|
| `autosave` | MB/s | 590.2, 750.0, 641.1 | 796.9, 707.0, 661.4 | +10% | Inside |
| `text-drafts` | MB/s | 408.1, 407.9, 407.7 | 401.2, 402.3, 404.6 | -1.4% | Below, as is every run |
| `documents` | MB/s | 103.6, 103.5, 103.4 | 102.4, 103.0, 103.2 | -0.5% | Below, as is every run |
| `autosave-edits` | 1,000 saves/s | 40.0, 36.5, 34.4 | 37.1, 32.8, 30.3 | -10% | Below, and slower in each pair, but runs overlap |
| `8KiB-memory` | 1,000 puts/s | 57.1, 61.0, 65.7 | 51.4, 52.9, 52.4 | -14% | Below, as is every run |
| `keyed` | 1,000 puts/s | 44.7, 41.2, 41.2 | 36.9, 34.3, 33.2 | -17% | Below, as is every run |
| `gets` | 1,000 gets/s | 121.0, 110.8, 115.1 | 110.4, 116.5, 100.6 | -4% | Just below, and runs overlap |
| `scans` | Folders/s | 7,387; 7,898; 7,555 | 7,905; 7,855; 7,611 | +4% | Inside |
| `gets-2MB` | MB/s | 4,000; 4,172; 3,731 | 4,371; 4,230; 3,753 | +6% | Just above, and runs overlap |
| `single-1` | Puts/s | 414, 411, 420 | 318, 319, 315 | -23% | Below, as is every run |
| `single-16` | Puts/s | 3,432; 3,393; 3,442 | 2,304; 2,533; 1,929 | -33% | Below, as is every run |
| `single-1-uncapped` | Puts/s | 668, 498, 509 | 417, 421, 301 | -18% | Below, as is every run |
| `single-16-uncapped` | Puts/s | 5,171; 4,462; 4,250 | 3,795; 4,013; 2,403 | -15% | Below, as is every run |

The p99 is of puts, except in the cases that only read. CPU is for each replica. For edits, a GB counts whole saves.

| Case | Build | Written | p99, ms | CPU, s/GB | Peak MiB |
|---|---|---|---|---|---|
| `autosave` | 0.3.0 | 0.0747, 0.0777, 0.0774 | 17, 12, 15 | 5.08, 4.67, 5.04 | 346, 364, 358 |
| | `7061d9f` | 0.0808, 0.0772, 0.0776 | 13, 13, 16 | 4.35, 5.02, 5.20 | 368, 363, 352 |
| `text-drafts` | 0.3.0 | 0.2510, 0.2503, 0.2513 | 43, 44, 44 | 7.15, 7.11, 7.09 | 243, 242, 239 |
| | `7061d9f` | 0.2524, 0.2509, 0.2509 | 55, 50, 47 | 6.50, 7.42, 7.17 | 239, 241, 243 |
| `documents` | 0.3.0 | 1.0215, 1.0215, 1.0212 | 302, 299, 300 | 2.91, 3.00, 2.75 | 186, 186, 180 |
| | `7061d9f` | 1.0235, 1.0228, 1.0228 | 295, 298, 301 | 2.70, 2.97, 3.35 | 198, 193, 193 |
| `autosave-edits` | 0.3.0 | 1,883; 1,915; 1,895 B a save | 30, 29, 37 | 2.44, 2.66, 2.70 | 437, 441, 423 |
| | `7061d9f` | 1,887; 1,982; 1,951 B a save | 31, 34, 30 | 2.64, 2.84, 2.84 | 413, 416, 413 |
| `8KiB-memory` | 0.3.0 | | 30, 22, 15 | 8.44, 8.42, 8.14 | 263, 264, 265 |
| | `7061d9f` | | 25, 22, 19 | 8.53, 8.64, 8.77 | 265, 263, 258 |
| `keyed` | 0.3.0 | | 21, 30, 22 | 8.33, 9.10, 9.24 | 252, 248, 249 |
| | `7061d9f` | | 27, 27, 29 | 9.11, 9.51, 9.75 | 248, 239, 246 |
| `gets` | 0.3.0 | | 8, 10, 9 | | 200, 198, 199 |
| | `7061d9f` | | 11, 9, 10 | | 208, 206, 199 |
| `scans` | 0.3.0 | | 37, 38, 39 | | 190, 195, 187 |
| | `7061d9f` | | 38, 39, 38 | | 195, 194, 187 |
| `gets-2MB` | 0.3.0 | | 14, 13, 15 | | 175, 193, 183 |
| | `7061d9f` | | 12, 13, 16 | | 227, 175, 175 |
| `single-1` | 0.3.0 | 4.52, 4.58, 4.50 | 27, 20, 16 | 52, 65, 60 | 59, 58, 59 |
| | `7061d9f` | 5.25, 5.25, 5.27 | 30, 34, 15 | 79, 77, 104 | 57, 57, 56 |
| `single-16` | 0.3.0 | 1.36, 1.36, 1.36 | 30, 30, 31 | 17, 19, 18 | 98, 93, 92 |
| | `7061d9f` | 1.49, 1.44, 1.57 | 46, 48, 39 | 23, 20, 46 | 92, 93, 91 |
| `single-1-uncapped` | 0.3.0 | 4.42, 4.61, 4.59 | 2.4, 3.6, 3.0 | 44, 60, 58 | 70, 62, 62 |
| | `7061d9f` | 5.15, 5.20, 5.49 | 3.7, 3.3, 5.5 | 73, 75, 130 | 61, 61, 56 |
| `single-16-uncapped` | 0.3.0 | 1.35, 1.35, 1.35 | 4.4, 5.4, 5.3 | 13, 17, 17 | 95, 94, 92 |
| | `7061d9f` | 1.50, 1.49, 1.59 | 6.6, 6.2, 10.9 | 20, 19, 47 | 97, 100, 92 |

In these, too, every run lies beyond the release's range:

- A single node writes 13 to 16% more for a lone client, and about 10% more for 16. It takes more CPU, and with 16 clients its p99 is higher.
- The p99 of `text-drafts` is 50 ms instead of 44.
- `documents` writes 0.1% more, and takes 7 MiB more memory. `autosave-edits` takes 24 MiB less.
- `8KiB-memory` takes 3% more CPU.

A lone client's median put on a single node takes 2.3 ms instead of 1.9 or 2.0, with the cap or without.
[A debug build on a loaded machine](bugs/lone-nodes-last-writes.md) had taken two to four times as long as before that fix. The cost will depend on how long a disk's sync takes.

The host had other tenants: in turns of 190 to 210 s, the 32 CPUs together waited for it 65, 8 and 27 s under the release, and 8, 16 and 61 s under
`7061d9f`. So the first pair may flatter `7061d9f`, and the third the release. The gain in `autosave` means nothing: the release ranged from
590 to 750 MB/s, and had 710 to 803 in the earlier runs.

## The fixes that touch a put or a get

They were timed together, so no cost is traced to one of them. Up to `ca29ad3`:

- The loop hashes each batch's blobs.
- Admission and a follower's inbox count the index's room.
- The index's tables are smaller, and format 4 has parity.
- A put looks at the key's record to get its date.
- The body of a write with an idempotency key gets a digest.
- Each request checks the clock, and a header carries the cluster's name.
- Sockets have a write timeout.
- Each later page of a scan takes a confirmed read.

From there to `5501419`:

- A mark says how far the log is synced, which takes two more writes of 4 KiB a second.
- Dates are kept across restarts. That takes a lookup for each dated put, and a record's read for uncached keys just after a checkpoint begins.
- No put passes a waiting put of its key.
- Each HTTP request reads the clock.
- The allocator keeps no free pages above 440 MiB.
- Each read of a socket has one more branch.
- Messages carry larger incarnations.

From there to `7061d9f`:

- The log [notes the cluster's time](bugs/slow-start-revives-a-frozen-write.md), in about 40 bytes, once in each second that has a write.
- Each write [takes a lock and reads the clock](bugs/stalled-disk-holds-writes.md) in the gate.
- A write with an idempotency key has [one more lookup of its receipt](bugs/repeat-whose-receipt-all-lost.md) at the leader.
- A read of 1 MiB or more [calls `statvfs`](bugs/slow-downloads-on-a-small-disk.md), as do most pages of a scan with values.
- Large puts and completions [list their pieces](bugs/completion-names-lost-pieces.md).
- The mark has [a file of its own](bugs/earlier-journal-goes-unseen.md), and [a sole voter waits for it](bugs/lone-nodes-last-writes.md), which is a second sync.
- A first attempt of Amazon's SDK for C++, Java or Rust [reads two receipts](bugs/late-first-attempt-across-upgrade.md), side by side.

## Not measured

- Values over 16 MiB and uploads in parts, so not the listing of pieces.
- S3, so not the second receipt.
- A single node with larger values, or with over 16 clients.
- Scans of many pages, slow downloads, open loops, and a large index.
- Changes to the client, which was the release's for both builds.
- The fixes that came after `7061d9f`.

## Method

Each commit was timed beside the release, on a fresh VM with 32 AMD EPYC cores that did nothing else.
The builds took turns, the release first, three times each and with no warm-up. Each turn ran every case on a fresh cluster, in the order of the tables.
[Performance](../docs/internals/benchmarks.md#method) describes the disks and the terms.

```sh
cargo build --release --locked -p oncekv    # in a checkout of each commit; OLD is that of 071e396
sudo bench/run.py CASE --seconds N --text FILE --binary OLD/target/release/oncekv --node-binary target/release/oncekv --save .
```

`N` is 15 for `autosave`, 6 for `8KiB-memory`, and 10 for `text-drafts`, `autosave-edits` and `documents`. The text is 49 MB from Debian's
`python3.11-doc`, `docker-doc`, `nodejs-doc`, `python3-botocore` and `golang-1.19-src`, at most 12 MB of each.

The other cases run for 5 s. Those named `single` have one node on a reference disk, with its caps or without, and 1 or 16 clients. The rest have three nodes
with their folders in memory. This script, run from the checkout in place of `bench/run.py`, adds them:

```python
import sys

sys.path.insert(0, "bench")
import run


def in_memory(words):
    def go(cluster):
        cluster.start_in_memory()
        return cluster.bench(f"--load=500MB --duration=5s {words}")

    return go


def single(clients, capped):
    def go(cluster):
        cluster.start(1, capped)
        puts = "--size=8KiB --load=4MB --steady=10GB --mix=put=1 --zipf=0"
        return cluster.bench(f"{puts} --duration=5s --workers={clients}")

    return go


run.CASES["keyed"] = in_memory("--size=8KiB --sites=8 --mix=put=1 --workers=512 --exactly-once")
run.CASES["gets"] = in_memory("--size=8KiB --sites=8 --mix=get=1 --workers=512")
run.CASES["scans"] = in_memory("--size=8KiB --sites=8 --mix=scan=1 --workers=128")
run.CASES["gets-2MB"] = in_memory("--size=2MB --zipf=0 --mix=get=1 --workers=16")
for clients in (1, 16):
    run.CASES[f"single-{clients}"] = single(clients, True)
    run.CASES[f"single-{clients}-uncapped"] = single(clients, False)
run.main()
```

The runs are shorter than those of [the release's figures](third-release-figures.md), whose whole text also had another load generator.
The release's own figures differ between the three VMs. So compare a build only with the release's runs beside it.

## The earlier runs

These had the first eight cases. The units are as above, and each change is of the median.

| Case | 0.3.0 | `ca29ad3` | Change | 0.3.0 | `5501419` | Change |
|---|---|---|---|---|---|---|
| `autosave` | 743, 716, 710 | 689, 737, 698 | -2% | 802.5, 752.2, 781.6 | 779.5, 724.3, 747.1 | -4% |
| `text-drafts` | 408.5, 405.4, 410.4 | 401.3, 398.9, 402.8 | -2% | 405.1, 404.4, 408.4 | 401.6, 406.7, 407.5 | 0% |
| `documents` | 103.0, 103.6, 102.1 | 102.8, 102.8, 104.0 | 0% | 103.8, 102.8, 103.4 | 102.7, 103.3, 103.4 | 0% |
| `autosave-edits` | 37.4, 36.9, 37.2 | 34.3, 34.6, 37.4 | -7% | 37.2, 38.2, 35.4 | 37.1, 33.3, 38.5 | 0% |
| `8KiB-memory` | 51.2, 68.2, 64.8 | 48.9, 54.4, 57.3 | -16% | 38.2, 72.2, 50.7 | 54.3, 51.8, 60.2 | +7% |
| `keyed` | 45.6, 42.1, 39.4 | 35.3, 35.2, 43.2 | -16% | 45.4, 42.3, 40.8 | 37.4, 34.6, 41.3 | -12% |
| `gets` | 112.9, 114.4, 109.1 | 102.0, 111.1, 121.5 | -2% | 124.0, 109.4, 105.2 | 108.1, 106.0, 123.8 | -1% |
| `scans` | 8,127; 7,841; 7,827 | 7,786; 7,748; 8,216 | -1% | 8,257; 7,872; 7,769 | 7,883; 7,688; 8,033 | 0% |

The runs overlap in all but `text-drafts` of `ca29ad3`. Small puts were already about this much slower at `ca29ad3`, so the latest fixes may have added little
on three nodes. The gain of `5501419` in `8KiB-memory` means nothing, as the release ranged from 38 to 72 thousand.
Both commits wrote 2 to 3% more for each edit.
