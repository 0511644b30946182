# The seventh release's figures

Every run behind [Performance](../docs/performance.md) and [Benchmarks](../docs/internals/benchmarks.md) for 0.7.0, which have the method and the terms. Cells give the runs in their order.
No request failed, and no answer was wrong. The builds are from the release's last hour: `10131333` for the disks and `7b4e4217` for the rest, each with
[the shorter way for a get of metadata](cost-of-bytes.md#gets-that-only-ask) and [the room of an absent drive](bugs/room-of-an-away-drive-counts.md).

## Against earlier releases

A replayer that shares no code with the store drove plain builds over HTTP, with 128 workers, on reference disks whose images were in memory. It loaded 3.1 GB, saved, and read all keys back.
0.6.0 and this release took turns. The baseline's `documents` ran beside 0.6.0's, and other trials that wait for their disks ran beside both, each on cores of its own. The autosaves ran alone.

| | MB/s | Written | Put p50, ms | Put p99, ms | CPU-seconds a GB | Peak MiB |
|---|---|---|---|---|---|---|
| `documents` for 50 s: 0.7.0 | 102.6, 102.6, 102.6 | 1.025, 1.025, 1.024 | 195 | 341, 388, 304 | 7.5, 7.4, 7.7 | 202 |
| 0.6.0 | 94.8, 93.9, 96.5 | 1.043, 1.040, 1.040 | 14 | 2,526, 2,470, 2,371 | 13.1, 13.1, 12.9 | 221 |
| `aec3f09` | 102.6, 102.6, 102.7 | 1.023, 1.023, 1.022 | 194 | 302, 301, 302 | 7.4, 7.2, 7.2 | 447 |
| `autosave` for 25 s: 0.7.0 | 625, 673, 631 | 0.089, 0.088, 0.092 | 7 | 15, 20, 15 | 17.7, 16.3, 17.7 | 433 |
| 0.6.0 | 587, 651, 608 | 0.084, 0.088, 0.085 | 6 | 25, 25, 25 | 17.7, 16.6, 17.0 | 433 |
| `aec3f09`, for 10 s | 98, 98, 98 | 1.07, 1.07, 1.07 | 81 | 99, 101, 100 | 13.1, 12.0, 12.6 | 295 |

- On random bytes this release is level with the first baseline, in under half its memory, with a somewhat worse p99. The disks are the limit.
- An autosave wrote up to 8% more than in 0.6.0, and the p99 of the gets beside it rose from 12-14 ms to 19-24. Neither has been traced.
- Used space grew from 0.75 GB to 1.3 during the autosaves, so we can't say that it had levelled off. Those disks are a third full.

## `oncekv bench` on reference disks

| 8 s | MB/s | Written | Put p99, ms | Peak MiB |
|---|---|---|---|---|
| `autosave`, with `--plain-http --whole` | 825, 841, 759 | 0.082, 0.080, 0.080 | 12, 14, 13 | 424 |
| `text-drafts` | 421, 402, 414 | 0.245, 0.250, 0.246 | 48, 58, 47 | 243 |
| `documents` | 103, 104, 103 | 1.026 | 364, 305, 384 | 169 |
| 150 KB, even keys, 1 GB live, 30 s | 103, 103, 103 | 1.02 | 310, 304, 303 | |

A single node took 312, 304 and 304 puts of 8 KiB a second from one client, and 2,152, 2,067 and 2,048 from 16. With no cap it took 321, 371 and 341, and 3,240, 3,857 and 3,596.

## CPU

Three passes of `bench/rig.py`, with all three builds in each. During the first, the VM's cores waited 1,100 s for the host's. During the others they waited 3 and 46 s.

| | 0.6.0, µs | Plain | Guided | The client's µs: 0.6.0; guided |
|---|---|---|---|---|
| Autosaves, our client | 716, 479, 533 | 0.77, 0.69, 0.71 | 0.66, 0.57, 0.57 | 158, 128, 140; 165, 115, 132 |
| Autosaves, any client | 692, 478, 520 | 0.99, 0.95, 0.94 | 0.82, 0.78, 0.80 | |
| 8 KiB, our client | 391, 325, 330 | 0.91, 0.89, 0.89 | 0.79, 0.75, 0.72 | 96, 81, 81; 66, 57, 59 |
| 40 KB, our client | 481, 470, 511 | 0.83, 0.85, 0.86 | 0.67, 0.73, 0.70 | 112, 110, 120; 89, 79, 92 |
| 150 KB | 1,273, 910, 881 | 0.85, 0.83, 0.86 | 0.78, 0.70, 0.75 | |
| 1 MB | 5,641, 5,182, 4,729 | 0.70, 0.68, 0.73 | 0.54, 0.65, 0.68 | |
| 150 KB with TLS | 1,755, 1,182, 1,281 | 0.82, 0.90, 0.89 | 0.75, 0.78, 0.77 | |
| The same through S3 | 2,900, 1,744, 2,004 | 0.85, 0.92, 0.91 | 0.73, 0.81, 0.80 | |
| Gets of 150 KB | 333, 169, 236 | 0.97, 0.97, 0.94 | 0.83, 0.83, 0.82 | |

## Rates

Thousands a second, in runs of 2 s. In the first turn the cores waited 49 s for the host's.

| | 0.6.0 | Plain | Guided |
|---|---|---|---|
| Puts of 8 KiB | 36.8, 56.6, 62.1 | 37.5, 57.3, 53.2 | 42.6, 64.6, 67.0 |
| Autosaves | 22.9, 37.2, 39.1 | 28.3, 39.1, 41.4 | 38.7, 47.3, 45.1 |
| Edits | 50.3, 43.5, 43.6 | 45.7, 41.9, 43.9 | 55.0, 51.6, 52.9 |
| Gets of 8 KiB | 152, 139, 146 | 127, 130, 123 | 147, 146, 154 |
| 1 MB, any client | 2.29, 2.35, 2.40 | 2.91, 3.02, 3.33 | 3.01, 2.97, 3.17 |
| 150 KB, any client, on eight cores and stand-ins, for 3 s | 8.6, 8.9, 8.8 | 9.9, 11.4, 11.1 | 10.7, 12.4, 12.1 |
| One caller, one run: 8 KiB; 150 KB; autosaves | 0.69; 0.48; 0.55 | 0.68; 0.50; 0.61 | 0.83; 0.63; 0.76 |

The goal for eight cores was set for drives that drop their writes, which only a trial build had.

| The guided build, under 0.6.0's client | Puts of 8 KiB | Gets |
|---|---|---|
| HTTP | 68.2, 64.9, 63.6 | 153, 141, 128 |
| TLS, with a revocable key | 48.7, 49.4, 45.9 | 103, 104, 98 |
| S3 | 43.4, 47.0, 44.6 | 110, 117, 108 |

It took 47.3, 42.9 and 38.9 thousand whole autosaves, in at most 392 MiB. From its own client it took 57.8, 58.3 and 59.0 thousand puts with an idempotency key, and 44.4, 44.7 and 45.5 thousand of 40 KB.

| Puts of 1 MB for 5 s, in turns | A second | µs | p99, ms |
|---|---|---|---|
| Ceph, through RADOS | 2,028, 2,089, 1,980 | 9,592, 9,484, 9,382 | 72, 71, 77 |
| The guided build, under its own client | 3,219, 3,273, 3,307 | 5,793, 5,583, 5,427 | 37, 40, 42 |

## Drives

The plain build. Runs after a semicolon had the VM to themselves, and the others ran beside the trials on reference disks. [Threads and deadlines](drive-threads.md#two-misses-traced) explains the misses.

| Trial | Runs |
|---|---|
| An import, MB/s for each drive | 68, 128, 135; 146, 87, 98 |
| Its peak MiB | 342, 292, 287; 311, 440, 423 |
| Even overwrites, MB/s for each drive | 66 |
| Autosaves beside moves, of flash alone: the rate (the p99) | Alone: 0.97 (1.01), 1.05 (0.94), 0.85 (1.19) |
| Gets a second for each drive | 135, 135, 134 |
| The p99 of gets beside an import, ms | 35, 53, 35 |
| A backup, `verify` and a refill, MB/s | 93, 110 and 131 |
| The slowest get beside a hang, ms | 360 |
| A lost drive's repair, MB/s | 116, 133, 117; 125, 136 |
