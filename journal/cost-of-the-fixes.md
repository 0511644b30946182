# What the fixes of 0.4.0 cost in speed

Release 0.3.0 (`071e396`) against `5501419`. Whole autosaves are probably 4% slower, and small puts with an idempotency key 12%, but
their runs overlap. Autosaves write 2% more. New text, random documents, edits, gets and scans are as fast as before. Plain small puts
vary too much to tell. Nothing was tuned.

These fixes touch a put or a get. They were timed together, so no cost below is traced to one of them. Up to `ca29ad3`:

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

## Method

`ca29ad3` and `5501419` were each timed beside the release, on a fresh VM with 32 AMD EPYC cores that did nothing else.
The builds took turns, the release first, three times each and with no warm-up.
Each turn ran every case on a fresh cluster of three nodes. [Performance](../docs/performance.md#method) describes the disks and the terms.
The client was the release's for both builds, so changes to the client are not measured.

```sh
cargo build --release --locked -p oncekv    # in a checkout of each commit; OLD is that of 071e396
sudo bench/run.py CASE --seconds N --text FILE --binary OLD/target/release/oncekv --node-binary target/release/oncekv --save .
```

`N` is 15 for `autosave`, 6 for `8KiB-memory`, and 10 for `text-drafts`, `autosave-edits` and `documents`. The text is 49 MB from Debian's
`python3.11-doc`, `docker-doc`, `nodejs-doc`, `python3-botocore` and `golang-1.19-src`, at most 12 MB of each.

Three more cases have their folders in memory. This script, run from the checkout in place of `bench/run.py`, adds them:

```python
import sys

sys.path.insert(0, "bench")
import run


def case(words):
    def go(cluster):
        cluster.start_in_memory()
        return cluster.bench(f"--size=8KiB --load=500MB --sites=8 --duration=5s {words}")

    return go


run.CASES["keyed"] = case("--mix=put=1 --workers=512 --exactly-once")
run.CASES["gets"] = case("--mix=get=1 --workers=512")
run.CASES["scans"] = case("--mix=scan=1 --workers=128")
run.main()
```

## Reading the tables

Cells give the runs in their order. No request failed, no answer was wrong, and the replicas ended caught up.
The p99 is of puts, except in `gets` and `scans`. CPU is for each replica. For edits, a GB counts whole saves.

The runs are shorter than those of [the release's figures](third-release-figures.md), whose whole text also had another load generator.
The release's own figures also differ between the two VMs. So compare the two builds of one table with each other.
Not measured: scans of many pages, open loops, large values, S3, a large index, and the fixes that came after `5501419`.

## The runs of `5501419`

| Case | Unit | 0.3.0 | `5501419` | Change of the median | That median, against the release's range |
|---|---|---|---|---|---|
| `autosave` | MB/s | 802.5, 752.2, 781.6 | 779.5, 724.3, 747.1 | -4% | Below, and slower in each pair, but runs overlap |
| `text-drafts` | MB/s | 405.1, 404.4, 408.4 | 401.6, 406.7, 407.5 | 0% | Inside |
| `documents` | MB/s | 103.8, 102.8, 103.4 | 102.7, 103.3, 103.4 | 0% | Inside |
| `autosave-edits` | 1,000 saves/s | 37.2, 38.2, 35.4 | 37.1, 33.3, 38.5 | 0% | Inside |
| `8KiB-memory` | 1,000 puts/s | 38.2, 72.2, 50.7 | 54.3, 51.8, 60.2 | +7% | Inside |
| `keyed` | 1,000 puts/s | 45.4, 42.3, 40.8 | 37.4, 34.6, 41.3 | -12% | Below, and runs overlap |
| `gets` | 1,000 gets/s | 124.0, 109.4, 105.2 | 108.1, 106.0, 123.8 | -1% | Inside |
| `scans` | Folders/s | 8,257; 7,872; 7,769 | 7,883; 7,688; 8,033 | 0% | Inside |

| Case | Build | Written | p99, ms | CPU, s/GB | Peak MiB |
|---|---|---|---|---|---|
| `autosave` | 0.3.0 | 0.0762, 0.0768, 0.0755 | 12, 12, 13 | 4.55, 4.63, 4.52 | 365, 368, 363 |
| | `5501419` | 0.0777, 0.0785, 0.0778 | 12, 13, 12 | 4.53, 4.89, 4.77 | 363, 360, 360 |
| `text-drafts` | 0.3.0 | 0.2511, 0.2503, 0.2510 | 50, 49, 51 | 6.88, 6.79, 6.94 | 240, 238, 246 |
| | `5501419` | 0.2522, 0.2514, 0.2512 | 54, 49, 46 | 6.81, 7.09, 7.11 | 236, 241, 233 |
| `documents` | 0.3.0 | 1.021, 1.021, 1.021 | 301, 300, 302 | 2.74, 2.70, 2.77 | 191, 189, 182 |
| | `5501419` | 1.023, 1.023, 1.023 | 300, 300, 296 | 2.99, 3.00, 2.67 | 190, 188, 187 |
| `autosave-edits` | 0.3.0 | 1,911; 1,889; 1,901 B a save | 33, 32, 29 | 2.52, 2.52, 2.57 | 435, 430, 436 |
| | `5501419` | 1,916; 1,954; 1,942 B a save | 30, 46, 30 | 2.60, 2.70, 2.54 | 422, 412, 420 |
| `8KiB-memory` | 0.3.0 | | 63, 14, 19 | 10.08, 7.65, 8.46 | 268, 265, 269 |
| | `5501419` | | 18, 20, 16 | 8.54, 8.65, 7.92 | 264, 254, 252 |
| `keyed` | 0.3.0 | | 21, 22, 23 | 8.32, 8.86, 8.99 | 249, 249, 252 |
| | `5501419` | | 26, 36, 25 | 9.49, 9.49, 8.65 | 238, 248, 245 |
| `gets` | 0.3.0 | | 8, 9, 9 | | 199, 201, 199 |
| | `5501419` | | 9, 11, 8 | | 202, 198, 200 |
| `scans` | 0.3.0 | | 37, 38, 38 | | 193, 193, 193 |
| | `5501419` | | 39, 38, 37 | | 195, 194, 188 |

In these, every run lies beyond the release's range:

- `autosave` and `autosave-edits` write 2% more, and `text-drafts` and `documents` 0.2% more.
- The p99 of `keyed` is 26 ms instead of 22.
- `autosave-edits`, `8KiB-memory` and `keyed` take 4 to 15 MiB less memory.

The median CPU for a GB is 1 to 9% higher in all six cases that put, though the runs overlap in each.

`autosave` and `keyed` had lower medians on both VMs. The lower speeds of `ca29ad3` in new text, edits and plain small puts did not come again.
Its put p99 of 50 ms in `text-drafts` had looked like a cost, but here the release has that too. The gain in `8KiB-memory` means nothing,
as the release ranged from 38 to 72 thousand.

The host had other tenants: in turns of about 150 s, the 32 CPUs together waited for it 13, 18 and 60 s under the
release, and 23, 17 and 9 s under `5501419`. So the third pair may flatter `5501419`.

## The earlier runs, of `ca29ad3`

| Case | Unit | 0.3.0 | `ca29ad3` | Change of the median | That median, against the release's range |
|---|---|---|---|---|---|
| `autosave` | MB/s | 743, 716, 710 | 689, 737, 698 | -2% | Below, and runs overlap |
| `text-drafts` | MB/s | 408.5, 405.4, 410.4 | 401.3, 398.9, 402.8 | -2% | Below, as is every run |
| `documents` | MB/s | 103.0, 103.6, 102.1 | 102.8, 102.8, 104.0 | 0% | Inside |
| `autosave-edits` | 1,000 saves/s | 37.4, 36.9, 37.2 | 34.3, 34.6, 37.4 | -7% | Below, and runs overlap |
| `8KiB-memory` | 1,000 puts/s | 51.2, 68.2, 64.8 | 48.9, 54.4, 57.3 | -16% | Inside, but slower in each pair |
| `keyed` | 1,000 puts/s | 45.6, 42.1, 39.4 | 35.3, 35.2, 43.2 | -16% | Below, and runs overlap |
| `gets` | 1,000 gets/s | 112.9, 114.4, 109.1 | 102.0, 111.1, 121.5 | -2% | Inside |
| `scans` | Folders/s | 8,127; 7,841; 7,827 | 7,786; 7,748; 8,216 | -1% | Just below, and runs overlap |

| Case | Build | Written | p99, ms | CPU, s/GB | Peak MiB |
|---|---|---|---|---|---|
| `autosave` | 0.3.0 | 0.078, 0.077, 0.076 | 12, 13, 13 | 4.73, 4.92, 4.90 | 368, 369, 351 |
| | `ca29ad3` | 0.077, 0.078, 0.080 | 13, 13, 13 | 5.16, 4.82, 5.08 | 356, 360, 358 |
| `text-drafts` | 0.3.0 | 0.250, 0.251, 0.250 | 42, 43, 42 | 7.32, 6.99, 7.24 | 244, 242, 237 |
| | `ca29ad3` | 0.252, 0.251, 0.251 | 50, 50, 51 | 7.21, 7.40, 7.29 | 235, 237, 241 |
| `documents` | 0.3.0 | 1.021, 1.021, 1.021 | 298, 300, 300 | 2.92, 2.83, 2.89 | 183, 188, 186 |
| | `ca29ad3` | 1.023, 1.023, 1.023 | 301, 299, 300 | 3.14, 3.02, 2.98 | 196, 191, 195 |
| `autosave-edits` | 0.3.0 | 1,887; 1,906; 1,889 B a save | 32, 30, 30 | 2.53, 2.62, 2.59 | 444, 436, 455 |
| | `ca29ad3` | 1,953; 1,949; 1,933 B a save | 36, 35, 28 | 2.76, 2.69, 2.63 | 415, 426, 426 |
| `8KiB-memory` | 0.3.0 | | 35, 14, 15 | 8.99, 7.81, 8.20 | 263, 273, 265 |
| | `ca29ad3` | | 24, 18, 17 | 8.98, 8.37, 8.22 | 267, 258, 256 |
| `keyed` | 0.3.0 | | 21, 22, 24 | 8.26, 8.85, 9.36 | 257, 251, 260 |
| | `ca29ad3` | | 33, 31, 21 | 9.78, 9.62, 8.58 | 242, 240, 247 |
| `gets` | 0.3.0 | | 10, 9, 9 | | 197, 200, 202 |
| | `ca29ad3` | | 10, 9, 9 | | 202, 200, 199 |
| `scans` | 0.3.0 | | 38, 39, 37 | | 192, 193, 192 |
| | `ca29ad3` | | 39, 39, 37 | | 190, 188, 192 |

In these, every run lies beyond the release's range:

- `text-drafts` is 2% slower, and its put p99 is 50 ms instead of 42.
- `documents` takes 5% more CPU and 9 MiB more memory, and writes 0.2% more.
- `autosave-edits` writes 3% more for each save, and takes 4% more CPU.
- `autosave-edits` and `keyed` take 15 to 18 MiB less memory.

Three short runs don't settle the speed of edits and small puts. The release's own `8KiB-memory` ranged from 51 to 68 thousand, and the last
run of `ca29ad3` matched the release in `autosave-edits` and `keyed`. The host had other tenants: in turns of 151 s, the 32 CPUs together
waited for it 1, 10 and 10 s under the release, and 12, 2 and 7 s under `ca29ad3`.
