# The index: lsm-tree's tables, under a manifest and merges of our own

The tables have since become our own: see [index-damage.md](index-damage.md). The manifest and merges are as described here.

## The problem

Storage keeps its own memtable, and hands the index one sorted batch for each checkpoint: usually a few thousand
changes, once or twice a second. The batch must be atomic and cheap, because dead blocks can't be used again until it is
durable. Lookups run on the node's own thread, so they must never wait for a sync. A snapshot may be held for minutes.

## Which library

Measured before the project began, with 30 million keys of 34 bytes and values of 32, on a busy machine:

| | lsm-tree 3.1.10 | fjall 3.1.10 | RocksDB | redb 5.0.1 |
|---|---|---|---|---|
| Bytes written for each update | 461 | 686 | 290 | 3,768 |
| Updates a second | 25,000 | 7,500 | 24,000 | 22,000 |
| Worst stall while loading | 1.4 s | 1.1 s | 0.01 s | 6.9 s |

RocksDB measured best, but needs a C++ compiler and libclang, and 29 CPU-minutes to build. fjall can't turn off its
own recovery log. redb writes eight times more, and returned a damaged value without an error. That left lsm-tree.

## How much of it

The plan was to use its `Tree`, with `ingestion()` for a commit and `Leveled` for compaction. Its source showed:

- A commit makes seven `fsync` calls, five of them under the lock that lookups take.
- The compaction strategy can't be replaced: the trait is public, but its arguments' types are not. `Leveled` merges the
  top level into the next after every four commits, however small they are, and never merges for tombstones' sake.
- A commit or merge that fails leaves its files until the next start. On a full disk that is the space needed to recover.
- The manifest's checksum is written, but never checked.

So the index uses only the layer below: `table::Writer`, `Table`, `Cache` and `DescriptorTable`, which hold the block
format, checksums, compression, partitioned filters and the cache. That layer is public but hidden from the library's
documentation, which is one more reason to pin the version. Ours are the list of runs, and what to merge when.

Both ways on ext4 capped at 100 MiB/s and 3,000 operations/s. Each of 150 commits, 100 ms apart, overwrites 1,000
random keys (3,000 changes with their reverse records), while another thread looks keys up. Device counts are the
kernel's, for each commit, with merges included. One run each, on a shared machine.

| Keys | Index | Written | Flushes | Commit, median / worst | Lookup, median / worst |
|---|---|---|---|---|---|
| 77,000 | **Ours** | **472 KB** | **5.4** | 5.7 / 11 ms | 13 µs / **0.4 ms** |
| | `Tree`, 64 MiB tables (default) | 1,658 KB | 10.0 | 9.5 / 22 ms | 20 µs / 18 ms |
| | `Tree`, 2 MiB tables | 1,673 KB | 11.2 | 9.0 / 92 ms | 19 µs / 65 ms |
| 2,000,000 | **Ours** | **520 KB** | **5.4** | 5.7 / 10 ms | 28 µs / **0.8 ms** |
| | `Tree`, 64 MiB tables | 6,395 KB | 10.5 | 10.2 / 482 ms | 46 µs / 460 ms |
| | `Tree`, 2 MiB tables | 3,425 KB | 14.1 | 8.2 / 19 ms | 30 µs / 13 ms |

The larger case is too short for any of them to rewrite its oldest level, so it flatters all three. `Tree`'s lookups went
through its own `get`; holding a `Version` would have cured their waits, but not its writes.

## What we built on it

- **Tiers, not levels.** Runs of like size are merged, so that each merge at least triples an entry's run. A model in
  `policy.rs` grows an index to 10 GB with under nine rewrites of each byte, and at most 16 runs.
- **A merge commits a table at a time**, raising a floor on its inputs. The usual cost of tiers, room for a second copy
  of everything, is gone, and no step grows with the number of keys.
- **A tombstone weighs as much as the entry that it hides**, so mass deletes bring on the merge that frees their space.
- **The manifest is two files, overwritten in turn.** That is two `fdatasync` calls and no allocation. With two slots
  used alternately it would be one, but then damage to the newer slot looks like a torn write, and the index would go
  back a checkpoint unnoticed.
- **The manifest holds a checksum of each table's last kibibyte.** The library sizes an allocation from a count in
  there before it checks it.
- **Damage is told from failure.** A bad checksum, a short file or a missing one makes the node fetch its data anew. Any
  other error from the system, such as too many open files, only stops the node.

`crates/host/tests/disk/` kills a committing process twenty times, flips a bit in every byte of a table and every bit
of a manifest, and holds snapshots across merges.
