# What the fixes of 0.6.0 cost in speed

Release 0.5.0 (`c0746829`) against `d76266a8`. Documents are as fast as before. The medians of autosaves and of small puts are lower, but their runs overlap the release's.
An autosave writes 2% more. Nothing was tuned, and the fixes were not timed one by one.

| Case | Unit | 0.5.0 | `d76266a8` | Change of the median |
|---|---|---|---|---|
| `documents` | MB/s | 104.3, 103.2, 103.2 | 102.8, 103.0, 104.4 | None |
| | Written | 1.026, 1.026, 1.024 | 1.026, 1.025, 1.026 | None |
| `autosave` | MB/s | 769, 744, 654 | 755, 716, 672 | -4% |
| | Bytes on disk for a put | 3,022; 2,995; 2,980 | 3,026; 3,060; 3,066 | +2% |
| `8KiB-memory` | 1,000 puts/s | 45.6, 58.1, 59.6 | 50.8, 53.7, 45.6 | -12% |

Each write now gets an entry in the ledger of room on every replica, and each HTTP request a lookup in the table of routes.

`ca17a07e` has the later fixes too. A put there also looks up its brief key and its rule's serial, and finds an attribute by a walk. It was timed in the same way, against the release again.

| Case | Unit | 0.5.0 | `ca17a07e` | Change of the median |
|---|---|---|---|---|
| `documents` | MB/s | 102.4, 102.7, 102.5 | 103.0, 102.7, 102.6 | None |
| | Written | 1.026, 1.026, 1.025 | 1.026, 1.025, 1.026 | None |
| `autosave` | MB/s | 773, 735, 713 | 690, 692, 720 | -6% |
| | Bytes on disk for a put | 3,050; 3,061; 3,072 | 3,094; 3,087; 3,047 | +1% |
| `8KiB-memory` | 1,000 puts/s | 42.7, 53.5, 54.4 | 51.5, 45.2, 56.0 | -4% |

`2a2c7c56` also counts each put against the fullest disk, and checks a get's range for a recovery.

| Case | Unit | 0.5.0 | `2a2c7c56` | Change of the median |
|---|---|---|---|---|
| `documents` | MB/s | 103.9, 103.0, 102.5 | 102.3, 104.1, 102.4 | None |
| | Written | 1.026, 1.026, 1.026 | 1.025, 1.026, 1.026 | None |
| `autosave` | MB/s | 606, 637, 704 | 602, 602, 696 | -6% |
| `8KiB-memory` | 1,000 puts/s | 39.6, 44.5, 53.3 | 38.1, 40.4, 47.7 | -9% |

`65c9a0cf` also has a leader read the clock once more for a write that keeps a version, and a get doubt dates from before a full stop.

| Case | Unit | 0.5.0 | `65c9a0cf` | Change of the median |
|---|---|---|---|---|
| `documents` | MB/s | 103.0, 102.4, 104.2 | 103.0, 103.9, 104.3 | +1%, within the spread |
| | Written | 1.025, 1.024, 1.026 | 1.026, 1.026, 1.025 | None |
| `autosave` | MB/s | 738, 755, 712 | 686, 708, 656 | -7%, and the runs don't overlap |
| `8KiB-memory` | 1,000 puts/s | 52.6, 55.3, 55.5 | 52.6, 53.5, 48.6 | -5% |

Not timed: writes under a history rule, or with a date condition; writes through a proxy; S3, whose receipts now last three times as long; batches with a program's own idempotency key; the mirror; and overload.

## Method

The builds took turns on a fresh VM with 32 AMD EPYC cores, the release first, with no warm-up. Each used its own client. The text is that of [the earlier timings](cost-of-the-fixes.md#method).

```sh
sudo bench/run.py CASE --seconds 8 --disk-gib 2 --text FILE
```
