# The fifth release's figures

Every run behind [Performance](../docs/performance.md) for 0.5.0, which has the method and the terms. They are of `b261823b`, beside release 0.4.0. The build also had a
trial that was switched off. Cells give the runs in their order.

## Folders in memory

Thousands a second (the three nodes' µs for each), under 0.4.0's client. The last two columns have the median µs of the loops.

| | 0.4.0 | `b261823b` | Loops, 0.4.0 | Loops, now |
|---|---|---|---|---|
| Puts of 8 KiB | 52.8 (189), 52.7 (190), 51.9 (199) | 57.1 (178), 54.1 (182), 49.4 (192) | 48 | 47 |
| Gets | 105.7 (113), 105.8 (113), 106.8 (112) | 123.2 (95), 128.9 (93), 129.3 (93) | 23 | 16 |
| Autosaves | 42.3 (379), 36.2 (377), 40.1 (375) | 40.7 (371), 39.1 (386), 42.1 (366) | 61 | 69 |
| Their bytes written | 2,756, 2,767, 2,753 | 3,128, 3,123, 3,062 | | |
| Their peak MiB | 303, 324, 289 | 311, 298, 312 | | |
| Edits | 50.6 (229), 45.6 (241), 48.8 (230) | 41.2 (255), 42.3 (252), 48.3 (239) | 48 | 66 |
| Puts of 150 KB | 11.5 (1,207), 11.2 (1,215), 11.8 (1,160) | 13.8 (1,234), 14.4 (1,220), 14.3 (1,112) | 197 | 161 |
| 18,000 puts a second | (344), (333), (334) | (364), (363), (347) | 93 | 103 |
| 12,000 autosaves a second | (646), (651), (623) | (671), (667), (643) | 131 | 154 |

Under the new client:

| | `b261823b` |
|---|---|
| Puts through S3 | 35.0 (351), 36.1 (342), 37.1 (333) |
| Gets through S3 | 90.7 (148), 99.7 (137), 102.2 (134) |
| Puts with TLS | 45.2 (245), 46.8 (241), 48.8 (231) |
| Gets with TLS | 113.1 (110), 116.1 (111), 121.3 (105) |
| Puts through S3 with TLS | 31.1 (421) |
| Autosaves through S3, of 20,000 drafts | 26.0 (658), in 440 MiB |

In one run of 10 s, with 20,000 drafts of source code and each build's own client, 0.4.0 made 27.1 thousand autosaves a second (477) and this commit 38.6 (400). They wrote 2,818 and 2,947 bytes for each.

## Reference disks

Three clusters ran side by side, for 10 s.

| | MB/s | Written | Put p99, ms | Peak MiB |
|---|---|---|---|---|
| `documents` | 103.3, 102.4, 103.4 | 1.025 | 301, 303, 303 | 195, 188, 193 |
| `text-drafts` | 292, 292, 270 | 0.254 | 44, 45, 47 | 248, 246, 243 |

Three clusters of text don't fit on one machine. So text ran again on another VM, one cluster at a time, under the client of `4323f9c2`.

| | Build | MB/s | Written | Put p99, ms | Peak MiB |
|---|---|---|---|---|---|
| `autosave` | `4323f9c2` | 862, 839, 842 | 0.088, 0.087, 0.084 | 31, 26, 28 | 384, 376, 378 |
| | 0.4.0 | 672 | 0.085 | 16 | 347 |
| `text-drafts` | `4323f9c2` | 406, 416, 405 | 0.252, 0.247, 0.250 | 56, 51, 59 | 270, 254, 257 |
| | 0.4.0 | 395 | 0.260 | 56 | 269 |
