# What the scheduler and format 5 cost a healthy cluster

A healthy cluster should lose at most 3%, and a put should be no slower. Under the client of 0.4.0, a put of 8 KiB is as quick as it was. The rest misses:
puts through the new client are 13% slower, gets 8%, and an autosave writes about 13% more bytes.

## Method

Each pair of builds took turns on a fresh VM with 32 AMD EPYC cores, the earlier first, three times each. Each case had a new cluster of three, with its folders in memory.

```sh
oncekv dev --dir /dev/shm/data --set storage.capacity=8GiB
oncekv bench --load 400MB --steady 500GB --duration 6s --keep ARGUMENTS
```

| Case | Arguments | Client |
|---|---|---|
| Puts | `--size 8KiB --mix put=100 --workers 512 --zipf 0` | The earlier build's |
| Own client | The same | Each build's own |
| Keyed | The same, and `--exactly-once` | The earlier build's |
| Gets | `--size 8KiB --mix get=100 --workers 512` | The earlier build's |
| Documents | `--workload documents --workers 128` | The earlier build's; each build's own in the last table |
| Autosaves | `--workload autosave --sessions 5000 --workers 512`, on the text of 0.4.0's `crates` and `journal` | Each build's own |

Cells give thousands of operations a second, in the order of the runs. No request failed.

## The scheduler's first form

It paced a hot range as if that were a greedy tenant. The median hardly moved, so only the p99 and the rate showed it.

| Case | Its parent, `eea189ff` | `40727375` | p99, ms |
|---|---|---|---|
| Puts | 48.8, 49.5, 52.2 | 41.2, 40.6, 46.7 | 21 to 26, against 64 to 90 |
| Keyed | 28.9, 27.5, 32.3 | 25.6, 25.6, 28.3 | 34 to 38, against 128 to 152 |

Since `8fe0e2fb` [only bulk work is paced](scheduler.md).

## After that

| Case | 0.4.0 | `f8f859c8` | Change of the median |
|---|---|---|---|
| Puts | 54.9, 58.5, 60.2 | 61.1, 58.0, 53.5 | -1%, and the runs overlap |
| Own client | 61.2, 57.5, 55.5 | 50.2, 50.8, 43.0 | -13%. It sends [brief keys](brief-keys.md) and `Oncekv-Timeout` |
| Keyed | 39.6, 37.9, 32.3 | 35.8, 35.3, 29.0 | -7%, and the runs overlap |
| Gets | 123.5, 118.1, 111.7 | 108.2, 108.4, 99.8 | -8%. Not traced |
| Documents | 17.6, 17.5, 17.5 | 17.1, 17.1, 16.1 | -3% |

## A run on a crowded host

The VM's cores waited for the host's for 104 to 191 s in each turn of a minute, against under 4 s above. So these rates show nothing, but the bytes do.

| Case | 0.4.0 | `39c30a9c` | Bytes written a put, by the nodes' count |
|---|---|---|---|
| Puts | 38.9, 43.5, 40.5 | 42.9, 52.6, 46.8 | 8,449 to 8,453, against 8,459 to 8,471 |
| Own client | 44.9, 42.9, 43.6 | 41.0, 44.5, 46.0 | 8,449 to 8,450, against 8,517 to 8,525 |
| Keyed | 27.7, 30.9, 31.2 | 32.7, 33.4, 34.6 | 8,630 to 8,651, against 8,655 to 8,661 |
| Gets | 65.0, 78.9, 74.5 | 69.5, 74.9, 80.4 | |
| Documents | 12.9, 15.4, 14.2 | 13.6, 11.3, 15.0 | 154,239 to 154,372, against 154,384 to 154,690 |
| Autosaves | 30.2, 37.0, 32.1 | 28.8, 25.3, 38.0 | 2,815 to 3,164, against 3,368 to 3,428 |

The autosaves' rise is not traced. In two of the three runs of documents, the new build's lists had a p99 of 142 and 196 ms, where 0.4.0's had at most 21.
Nothing was timed on reference disks.

## At `44d2d1ce`

| Case | 0.4.0 | `44d2d1ce` | Change of the median |
|---|---|---|---|
| Puts | 50, 59, 63 | 49, 61, 63 | None |
| Own client | 55, 60, 64 | 42, 52, 51 | -14% |
| Gets | 111, 117, 118 | 109, 117, 115 | -2% |
| Autosaves, the earlier client | 50, 47, 48 | 44, 45, 46 | -6%, with 5% more bytes written |
| Autosaves, own client | 46, 44, 49 | 39, 40, 40 | -15%, with 18% more |

[A request's budget](cpu.md) says what has been won back since.
