# The fifth release's figures

Every run behind [Performance](../docs/internals/benchmarks.md) for 0.5.0, which has the method and the terms. Cells give the runs in their order.

## At `317bd815`

Runs of 2 s by `bench/compare.py`, under 0.4.0's client, in thousands a second (µs). In the three turns, the VM's cores waited 9, 58 and 28 s for the host's.

| | 0.4.0 | Plain | Guided | Loops' median µs: 0.4.0, plain |
|---|---|---|---|---|
| Puts | 53.3 (193), 45.0 (209), 56.8 (179) | 55.7 (174), 57.3 (170), 58.4 (170) | 64.7 (155), 63.0 (156), 73.1 (143) | 46, 43 |
| Keyed | 33.0 (224), 33.9 (222), 33.4 (225) | 42.9 (217), 44.2 (213), 44.8 (208) | | 72, 57 |
| Gets | 103 (115), 89 (114), 112 (105) | 124 (97), 73 (111), 116 (96) | 115 (90), 81 (92), 131 (82) | 22, 16 |
| Autosaves | 36.4 (403), 24.7 (454), 46.5 (342) | 37.4 (398), 31.4 (385), 37.8 (376) | 40.9 (367), 41.1 (356), 45.0 (331) | 64, 71 |
| Edits | 40.6 (248), 39.9 (249), 50.1 (240) | 45.9 (246), 45.7 (242), 45.8 (247) | 51.1 (222), 49.9 (224), 59.4 (197) | 52, 61 |
| 150 KB | 10.2 (1,192), 11.3 (1,087), 7.8 (1,510) | 12.7 (1,224), 11.5 (1,416), 8.5 (1,496) | | 196, 175 |
| 1 MB | 1.53 (5,546), 1.46 (7,382), 1.40 (6,078) | 2.15 (6,180), 1.86 (7,748), 1.80 (7,615) | | 955, 606 |
| 18,000 puts | (342), (380), (333) | (325), (357), (336) | | 91, 97 |
| 36,000 gets | (152), (182), (157) | (154), (190), (166) | | 32, 38 |
| 12,000 autosaves | (570), (630), (656) | (614), (708), (638) | | 121, 146 |
| 15,000 edits | (375), (476), (384) | (446), (473), (446) | | 94, 122 |

| The plain build, under its own client | Puts | Gets |
|---|---|---|
| HTTP | 59.3 (171), 44.0 (216), 63.7 (176) | 146 (87), 139 (89), 136 (91) |
| TLS, with a revocable key | 41.0 (282), 46.7 (267), 49.1 (241) | 93 (127), 68 (170), 98 (123) |
| S3 | 37.2 (331), 31.4 (360), 38.8 (319) | 104 (133), 82 (161), 99 (138) |

Autosaves through S3 ran at 26.3, 14.3 and 29.8 thousand a second. Gets with a revocable key are slower than they were below with the admin's, which we have not traced.

The sections that follow are of an earlier commit, `b261823b`. That build also had a trial that was switched off.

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
