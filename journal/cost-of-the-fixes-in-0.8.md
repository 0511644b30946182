# What the fixes of 0.8.0 cost in speed

Release 0.7.0 (`c7bb0e58`) against `91eee926`, `c9ee9c01` and `a91111d1`. Documents were saved as fast as before. In the rig, which cancels a VM's drift, [the last build](#in-both-orders-at-a91111d1) has the release's rate and nodes' CPU
to about 1%, for autosaves and for puts of 8 KiB. Its client spends 3% more CPU on an autosave, and 5 to 6% more on a put. No answer was wrong, and no request failed.
On reference disks, the median of autosaves read 10%, 1%, 9% and 4% slower on four VMs, the two larger with the release going first. So a loss of a few percent there is neither shown nor ruled out.

A save that is sent as edits now has its base checked, by one more CRC in the client and in the leader. Each delta looks up its range's voters, and a get has two more headers. A shared call has one more timer
in the client, the leader reads the clocks for each batch of proposals, and a write looks whether its client has left. These were not timed one by one.

## In turn, the release first

Cells have each run, in order. *µs* is the CPU of all three nodes for an operation. **Bold** marks a median that is worse than the release's worst run.

| Case | Build | Rate | p99, ms | µs | The client's µs |
|---|---|---|---|---|---|
| `documents` on reference disks, MB/s | 0.7.0 | 103.4, 101.8, 102.5 | 316, 384, 382 | 764, 728, 829 | 260, 254, 278 |
| | New | 103.5, 103.3, 104.5 | 340, 401, 342 | 781, **844**, 944 | 269, **291**, 307 |
| `autosave` on reference disks, MB/s | 0.7.0 | 676, 689, 606 | 15.4, 15.6, 16.5 | 374, 363, 417 | 214, 206, 232 |
| | New | 626, 595, 611 | 17.3, **17.2**, 16.9 | 401, 427, **418** | 229, 241, **234** |
| Autosaves in memory, 1,000/s | 0.7.0 | 43.9, 43.8, 40.0 | 35, 34, 42 | 192, 192, 209 | 116, 118, 127 |
| | New | 41.4, **39.7**, 39.7 | 38, 42, 40 | 201, 209, 209 | 125, 127, 129 |
| The same with `--edits` | 0.7.0 | 46.9, 46.8, 42.9 | 36, 33, 38 | 178, 181, 194 | 107, 109, 114 |
| | New | 45.2, 42.2, 43.8 | 37, 39, 37 | 179, 190, 191 | 107, 113, 116 |
| Puts of 8 KiB, 1,000/s | 0.7.0 | 59.4, 54.8, 50.5 | 19.1, 20.2, 20.8 | 143, 156, 162 | 56, 60, 63 |
| | New | 58.2, 50.4, 53.7 | 19.2, 21.0, **20.9** | 144, 162, 155 | 58, 64, 62 |
| The same with `--rate=20000` | 0.7.0 | 20.0 | 5.9, 7.2, 7.9 | 304, 317, 321 | 65, 67, 73 |
| | New | 20.0 | 7.1, 7.0, 10.3 | 289, 306, 318 | 59, 65, 72 |
| Gets of 8 KiB, 1,000/s | 0.7.0 | 136, 133, 120 | 7.1, 7.3, 8.8 | 72, 73, 76 | 45, 46, 50 |
| | New | 131, 122, 128 | 7.6, 8.2, 7.8 | 73, 78, 76 | 46, 51, 49 |
| The same with `--plain-http` | 0.7.0 | 108.3, 104.9, 102.3 | 10.7, 11.4, 11.6 | 108, 113, 112 | 65, 68, 70 |
| | New | 100.8, 104.7, **102.0** | 11.8, 11.2, **11.8** | 116, 112, **114** | 71, 69, **70** |

The p99 is of puts, in all but the cases of gets. This VM grew slower: in its third turn the release lost up to 15%. That counts against the build that goes second.

## The new build first, on another VM

| `autosave` on reference disks | 0.7.0 | New |
|---|---|---|
| MB/s | 664, 676, 504 | 657, 697, 636 |
| Put p99, ms | 16, 15, 19 | 17, 16, 16 |
| Bytes on disk for a put | 2,359; 2,381; 2,259 | **2,415**; 2,523; 2,389 |
| The same on the first VM | 2,363; 2,371; 2,358 | 2,437; **2,394**; 2,382 |

There the rig also ran, whose short turns cancel such drift. These are the new build's shares of the release's CPU, for each pass. The nodes' 90% intervals are up to 0.04 each way.

| | The nodes | The client |
|---|---|---|
| `autosave` | 1.00, 0.97, 1.02, 0.99 | 1.03, 1.01, 1.03, 1.01 |
| `edit` | 1.00, 1.02 | 1.02, 1.03 |
| `put` | 0.99 | 1.03 |
| `get` | 0.99 | 1.02 |

Two more passes were cut off by our limit of 55 s, and their figures lost. The CPU of documents and gets over plain HTTP were not timed again, so their rises are neither confirmed nor ruled out.
An autosave wrote 2% more to a reference disk on both VMs. The cause was not traced. Not timed: TLS, S3, large values and overload.

## Method

Each VM was fresh, had 32 AMD EPYC cores, and ran nothing else. Each build is a plain `cargo build --release --locked -p oncekv`, with its own client and default settings. They took three turns each, with no warm-up, and each case had a fresh cluster.
The text is the release's own Markdown, Rust, Python and TypeScript, 12.7 MB, so the rates don't compare with those of other entries.

```sh
sudo bench/run.py documents autosave --seconds 8 --disk-gib 2 --text FILE
bench/rig.py autosave CASE --build OLD --build NEW --rounds 20 --workers 128 --disk-gib 6 --text FILE
```

The cases in memory are `autosave`, `edit`, `put` and `get` of `bench/counts.py`, with 2,000 open drafts and `--load=200MB --workers=512 --duration=7s`.
On the first VM, a wrapper around `Cluster.bench` read the processes' CPU clocks each second, and left out the steady phase's first and last.

## Again, at `c9ee9c01`

Since `91eee926`, the waits for disks and leaders, the tick, admission and shares, the client's line and the seats of shared connections have changed. The method and the text are those above, on a third VM, with the release first in each turn.
Autosaves read 9% slower than in 0.7.0 and puts 11%, both below the release's range. The cause was not traced. No answer was wrong, and no request failed, though the import's own were not counted.

| Case | Build | Rate | p99, ms | µs | The client's µs |
|---|---|---|---|---|---|
| `documents` on reference disks, MB/s | 0.7.0 | 102.8, 101.9, 103.3 | 390, 388, 369 | 760, 836, 810 | 265, 290, 279 |
| | New | 103.5, 104.1, 103.1 | 353, 306, 373 | **881**, 915, 863 | 287, 300, 283 |
| `autosave` on reference disks, MB/s | 0.7.0 | 663, 637, 643 | 16.0, 16.0, 16.3 | 385, 408, 396 | 216, 229, 223 |
| | New | 604, 578, **586** | **17.6**, 16.7, 17.9 | 413, **433**, 434 | 230, 245, **242** |
| Puts of 8 KiB, 1,000/s | 0.7.0 | 52.7, 49.6, 53.1 | 21.1, 21.8, 20.3 | 159, 164, 155 | 61.8, 61.2, 60.0 |
| | New | 51.8, 43.6, **46.9** | 20.6, 25.2, **24.0** | 154, 184, **170** | 58.9, 65.4, **62.1** |
| Gets of 8 KiB, 1,000/s | 0.7.0 | 135, 126, 133 | 7.1, 7.6, 7.1 | 72.6, 76.4, 73.5 | 45.9, 47.9, 46.5 |
| | New | 128, 132, 129 | 7.6, 7.7, 7.6 | **77.4**, 75.5, 77.9 | **48.5**, 47.0, 48.9 |
| The same with `--plain-http` | 0.7.0 | 107.8, 103.5, 109.4 | 11.2, 11.5, 11.1 | 110, 115, 109 | 65, 70, 66 |
| | New | 109.1, 100.0, 104.7 | 11.2, 11.9, 11.4 | 110, 110, 113 | 67, 68, 69 |

Among autosaves, gets had a p99 of 14.9, **12.5** and 12.1 ms, where the release had 11.0, 11.6 and 12.0. The added bytes on disk did not show again: 2,355 to 2,388 for a put, against 2,362 to 2,468.

| `bench/run.py import --dir /dev/shm` | 0.7.0 | New |
|---|---|---|
| Others' puts: median, ms | 8, 9, 8 | 9, 9, 9 |
| Their p99, ms | 58, 29, 61 | 79, 34, **72** |
| The import, % of what is spare | 80.7, 77.7, 78.6 | 82.8, 75.6, 81.9 |

The rig took the two rises that were left open, with the release given twice, 20 rounds and 128 workers. Cells have the nodes' CPU as a share of the release's, for each pass.

| | The release again | New |
|---|---|---|
| `--workload=documents --zipf=0.99`, with `--stand-ins` | 0.95, 1.00, 1.00 | 0.96, 0.97, 0.98 |
| `get` with `--plain-http` | 0.99, 1.01, 1.03 | 0.99, 0.98, 1.00 |

So documents again took more CPU on saturated reference disks, by 9%, but not on uncapped ones. Plain gets again read 3% slower, but within the release's range, and they took no more CPU.

The VM's cores waited for the host for 0.5, 1.9 and 1.2 s in the release's turns, and for 13, 14 and 45 s in the new build's. Those turns also held the rig, and the last a catch-up, so the waits don't compare, and a busier host is not ruled out.
That catch-up was the case `catch-up-after-moves-memory`, which gave no result. Our limit ended it after 287 s. Its node had been away for 184 s, while the 600,000 keys were renamed, and had started again.

## In both orders, at `a91111d1`

The 9% and 11% did not show again. On a fourth VM the builds took three turns each, the new one first. A turn ran its own build's `autosave` on reference disks, and then the rig with both builds, its own given first.
The rig had 20 rounds, with 128 workers for `autosave` and 512 for `put`. A wrapper around its `measure` took each round's ratios. The rest of the method is as above.

| The new build's share of the release's | Given first | Given second | All 120 rounds, with the 90% interval |
|---|---|---|---|
| `autosave`: rate | 0.98, 0.97, 0.94 | 1.01, 1.01, 1.06 | 0.99 (0.95 to 1.03) |
| The nodes' CPU | 1.04, 1.05, 1.05 | 1.00, 0.98, 0.96 | 1.01 (1.00 to 1.03) |
| The client's CPU | 1.05, 1.04, 1.07 | 1.00, 0.99, 0.99 | 1.03 (1.02 to 1.04) |
| `put`: rate | 0.94, 0.97, 0.91 | 1.05, 1.06, 1.04 | 0.99 (0.98 to 1.01) |
| The nodes' CPU | 1.05, 1.04, 1.09 | 0.95, 0.94, 0.99 | 1.01 (0.99 to 1.02) |
| The client's CPU | 1.06, 1.07, 1.07 | 1.00, 1.05, 1.04 | 1.06 (1.04 to 1.07) |

Cells are medians of rounds, and the intervals leave out what differs between clusters. In all 12 passes the build that was given first was the slower, by 1 to 9%, whichever it was. The cause was not traced. So give the rig its builds in both orders.

| `autosave` on reference disks | 0.7.0 | New |
|---|---|---|
| MB/s | 628, 631, 655 | 668, **608**, 564 |
| Put p99, ms | 16, 16, 16 | 15, **17**, 18 |
| The nodes' CPU, s/GB | 3.87, 3.92, 3.71 | 3.62, 3.91, 4.17 |
| Bytes on disk for a put | 2,403; 2,448; 2,402 | 2,400; 2,402; 2,357 |

The new build had both the fastest run and the slowest. The VM's cores waited for the host for 1.1 s a turn at most. Where the client's added CPU goes is not known: our limit of 40 s cut off `bench/counts.py` as it read its counts.
