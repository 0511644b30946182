# Cleanup: how dead values' space comes back

## The problem

A log that holds the values writes each once, until it fills. A cleaner that copies survivors out of old files then
writes them again and again, the more so the fuller the disk. That brings back the extra writes that this store exists
to remove.

## Options

| Option | New values go | Dead values' space comes back |
|---|---|---|
| Copy | To fresh files | When space is short, the emptiest file's survivors are copied in key order, and it is removed. It punches holes only if there is nowhere left to copy to |
| Punch | To fresh files | Holes are punched after each checkpoint. Empty files are removed |
| **Reuse** | Into dead values' blocks | At the next checkpoint, with no I/O |

All three were built behind the setting `storage.reclaim`. The last commit that has them all is **`13e8de8`**.

## Measured

At `8dc2f2b`, one run each: three nodes, 32 clients, 75% full, five turnovers of the data. The disks had the reference
caps (105 MB/s and 3,000 operations a second), but were **1.5 GiB, with their images in memory**, so that eight clusters
could run side by side. That makes syncs cheap, which flatters the two options that keep making fresh files.

```sh
bench/run.py drafts-zipf-75 --fs xfs --set storage.reclaim=punch --disk-gib 1.5 --steady-gb 15.5 --seconds 330 --dir A_TMPFS
```

Each cell is uniform keys / Zipf. *Written* is bytes on the device for each byte acknowledged. *Writes/s* is the kernel's
count on the busiest device. *Scan* is the MB/s of reading every folder back at once, before any sorting; three disks
allow 315, and a little comes from the nodes' caches. *Piece* is the mean run of blocks that died together.

| Workload | File system | Option | MB/s | Written | Writes/s | Put p99, ms | Scan | Files | Piece, KB |
|---|---|---|---|---|---|---|---|---|---|
| `documents` | ext4 | **Reuse** | 103 / 103 | 1.02 / 1.02 | 1,010 / 1,055 | 100 / 100 | 318 / 243 | 118 / 117 | 139 / 140 |
| | | Punch | 99 / 100 | 1.05 / 1.05 | 1,875 / 1,770 | 103 / 102 | 311 / 303 | 335 / 389 | 156 / 179 |
| | | Copy | 34 / 28 | 2.84 / 3.32 | 1,354 / 1,226 | 820 / 1,284 | 248 / 269 | 92 / 73 | whole files |
| | XFS | **Reuse** | 103 / 103 | 1.02 / 1.02 | 964 / 996 | 100 / 99 | 259 / 263 | 115 / 117 | 138 / 140 |
| | | Punch | 102 / 102 | 1.03 / 1.03 | 1,058 / 1,076 | 100 / 100 | 312 / 315 | 332 / 392 | 156 / 178 |
| | | Copy | 29 / 28 | 3.05 / 3.23 | 519 / 424 | 662 / 1,157 | 176 / 284 | 120 / 91 | whole files |
| `drafts` | ext4 | **Reuse** | 98 / 99 | 1.07 / 1.06 | 2,655 / 2,776 | 52 / 55 | 325 / 304 | 118 / 118 | 42 / 43 |
| | | Punch | 45 / 52 | 1.15 / 1.13 | 2,944 / 2,919 | 186 / 177 | 128 / 195 | 436 / 430 | 42 / 51 |
| | | Copy | 26 / 20 | 3.88 / 4.17 | 1,832 / 1,446 | 378 / 628 | 259 / 249 | 85 / 69 | whole files |
| | XFS | **Reuse** | 99 / 99 | 1.06 / 1.06 | 2,615 / 2,696 | 54 / 61 | 316 / 313 | 117 / 118 | 42 / 43 |
| | | Punch | 76 / 75 | 1.13 / 1.12 | 2,773 / 2,644 | 88 / 95 | 168 / 215 | 447 / 445 | 42 / 51 |
| | | Copy | 22 / 17 | 4.36 / 4.79 | 650 / 492 | 431 / 757 | 261 / 259 | 76 / 100 | whole files |

No run had an error or a wrong answer. Copy on XFS with Zipf `drafts` was cut off at 4.7 turnovers. Files were at most
24 MB. A scan lasted only 4 to 9 s, so differences of a fifth in that column mean little.

## At 15 TB

For a node with 100 million values that takes 10,000 writes and 400 MB a second. This is arithmetic from the table.

| Option | Device writes | Files | What else grows |
|---|---|---|---|
| Reuse | 410 to 430 MB/s | About 64,000, [as measured](second-release-figures.md#a-15-tb-node) | Nothing: files keep their few extents |
| Punch | 410 to 460 MB/s, and up to 10,000 punches a second | 3 to 4 times as many, ever sparser | Up to one file-system extent for each value: over 1 GB of extent trees, changed at random |
| Copy | 1.1 to 1.9 GB/s, and 0.7 to 1.5 GB/s of reads | About as many as reuse | An index change for each value moved |

## The choice

Reuse. It is the fastest and writes the least in every row, and it does not care which file system it is on. The other
two stay for what they are good at: punching gives a *surplus* back after large deletes, and copying empties sparse
files and sorts cold small values, when the disk is idle.

Its price is that writes are scattered, about one for each value, and that it frees small pieces. An SSD may copy more
inside than it would for whole files. No count here sees that.

## Wrong guesses

- **"Copying writes 1.8 to 2.2 bytes a byte at 75% full."** That was a model of values alone. Padding, the journal, the
  index and cleanup's reserves leave less room than it assumed, and our copier picks the emptiest file whatever its
  age. A better copier would come nearer to the model, which still allows only 49 to 57 MB/s.
- **"Hot keys make copying cheaper."** With this copier Zipf was dearer than uniform in every case.
- **"Punching is as good as reuse."** Only for large values. With `drafts` it runs into the cap on operations, on ext4
  at half the speed.
- **"Copying needs no care beyond picking a file."** Its first version let the log take the last free space, and then
  had nowhere to copy to: puts were refused as overloaded.
