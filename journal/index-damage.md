# Damage to the index: parity first, then salvage

## The problem

One flipped bit in each node's index, in different places, made every node throw its store away. The cluster stayed
unavailable, and counted 800 of 2,000 keys. A node took any fault in its index for the loss of all of it, and started
afresh as soon as any member answered.

The tables were `lsm-tree`'s. It has no way to mend a block or to read past one, we used a layer that it hides from its
documentation, and it did not build without our lock file.

## Options

| Option | Flips on all replicas | A single node | Cost |
|---|---|---|---|
| Discard, but only once the ranges' peers have vouched | Down for good, with nothing lost | Down for good | None |
| Fetch only the damaged rows from a peer | Needs the peer at the same log index, or an apply that skips keys | Down for good | A second protocol for catch-up |
| Two copies of each table | Mended | Mended | Twice the bytes of every commit and merge |
| XOR parity, interleaved | Mended, unless two faults share a column: 1 in 16 for a small table | The same | 3% |
| **Reed-Solomon parity, and salvage beyond it** | Mended | Mended | 3%, and at least 8 KiB a table; 0.8% for checksums |

Parity needs our own file layout, and with that the library had little left to do. So the tables are ours: about 850
lines over `lz4_flex`, `quick_cache`, `xxhash-rust` and `reed-solomon-simd`. Keeping the library, with parity in a
file beside each table, would have left salvage without a way to read past a hole, and the build pinned.

Pages are 512 bytes, not 4 KiB, so that 8 KiB of parity covers sixteen scattered flips and not two.

## What it costs

`crates/host/examples/index_speed.rs`, 10 million keys, three cores of a busy machine.

Three runs of each, taken in turn. The times are CPU, with merges included.

| | `lsm-tree`'s tables | Ours |
|---|---|---|
| Load a key | 5.7 to 6.5 µs, 199 to 212 bytes written | 4.1 to 4.6 µs, 230 to 233 bytes |
| Overwrite a key | 7.7 to 8.8 µs, 328 to 391 bytes | 6.2 to 7.5 µs, 360 to 408 bytes |
| Get any key | 12.0 to 16.4 µs | 10.7 to 14.3 µs |
| Get one of 2,000 keys | 8.4 to 12.1 µs | 6.9 to 9.7 µs |
| Get an absent key | 6.3 to 9.0 µs | 6.8 to 7.7 µs |
| List 100 keys | 97 to 110 µs | 66 to 85 µs |
| On disk, for each key | 56 bytes | 56 to 57 bytes |
| Peak memory | 204 to 214 MiB | 187 to 192 MiB |

The reads come straight after the writes, with merges stopped, so they meet many runs.

Parity was 1% of the CPU in a profile. A lookup's time goes to searching each run's root and filter, in memory that
the processor's caches don't hold, so fewer runs would do more for it than a faster block.

## Salvage

Past the parity, rows are gone, and an older run's row for the same key would show through as if it were current.

1. The host keeps every block that it can read, and records the spans between them in the index itself, by the same
   write of the manifest. Each page says where its first record starts, so the scan needs no root. A table's age is in
   its name, so the runs can be stacked again without a manifest.
2. Storage works out its accounts again from the items, [now only where they differ](salvage-in-the-reserve.md). An old item may claim blocks that were given to another value.
   We first meant to read both and see whose checksum fits, but two values can be equal, and each slot already says
   since which batch it has its place: the later claim wins, with no read.
3. The node applies its log, and then sends the replicas that touch a lost span back to copying. That is the state of an
   interrupted catch-up, so nothing new was needed to keep them from serving or leading, or to reuse their values.

If the span takes in the checkpoint, a log or the node's own state, everything is doubted and the store opens like an old
disk. A commit's table spans all keys, so losing a whole one is such a case. The values stay, and are compared.

On three nodes with 6,000 values of 6 KB:

| Damage | Fetched, with keys and versions |
|---|---|
| A bit in each table of each node | Nothing |
| 24 KB of zeros in each node's largest table, in different places | 5.0 to 5.5 MB each: the 880 or so values whose rows were there |
| Both manifests | 0.8 MB, the keys and versions alone |
| The largest table, which held every item | 36.8 MB: everything |

With the simulator's faults weighted towards the index, 1,671 of 5,000 seeds made 10,080 salvages, and all passed. Two
others failed, with no damage to an index. Serving salvaged keys without a comparison is caught at seed 542. Leaving
contested blocks unsettled was not caught in 150 s of seeds, so storage has a direct test of that.

## What is not covered

- **A range whose replicas are all damaged past their parity waits for `recover`,** which merges them. Doing so unaided
  would need the copies at one log index: each stopped at its own, and an item doesn't say which of two is later, nor
  that a key was deleted. It is three lost disks' worth of faults, and the scrub keeps them from gathering.
- **A value whose row is gone is not found again,** as nothing else has its length and checksum. On a single node, 24 KB
  of zeros so cost 877 of 6,000 keys. Their blocks are [kept for an operator](unseen-damage.md#values-whose-rows-are-lost).
- **The rebuild reads every item twice and rewrites the list of extents,** however small the loss, while the node is
  down. It was not timed on a large index.

## Shortages

- A write of the manifest can fail after its first copy, even for lack of space. Its tables now stay until the old list
  has been written back, and no new table is written before that, so attempts don't pile up on a full disk.
- An AIO queue is an optimisation. What it refuses or leaves half done is done with plain calls, as is a job of one
  operation. Readers' queues went from 32 to 16 slots, so that 120 nodes fit the kernel's default. In a run of 120 on one
  machine they held 9,360 of its 65,536.
- A file of zeros passed for an empty sealed record, since the checksum of nothing is zero.
