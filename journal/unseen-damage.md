# Damage that only a restart would see

## The problem

The fault model allows the next damage once the status is healthy and `verify` passes. But a running node never read its
journal, and read all else through open handles and caches. With release 0.2.0, three nodes and 120 puts:

| Done to each node in turn, with `verify` between, and then `kill -9` of all | Result |
|---|---|
| A bit flipped in each block of the journal | 120 puts lost |
| `*.log` deleted | All 60 that were in those files lost |
| Every file replaced by zeros, or all but the tables truncated | The restart fails, for lack of an identity |

The simulator could not see this. Its disk had no handles, and it crashed a node whenever it damaged its journal.
`crates/cli/tests/cluster/files.rs` has these cases, and none loses a put now.

## The journal

| Option | For | Against |
|---|---|---|
| Read the journal back | Finds the damage | It then needs a checkpoint anyway, and a second reader of the ring |
| A checkpoint for each range's check | One line | Thousands of checkpoints in one `verify` |
| **One checkup of the disk for each `verify`** | Also takes in the index, whose pages can't be divided among ranges | A field in the poll, to say which checks belong together |

A batch also gets a checkpoint after 30 s. We tried 60 s first, and the last checkpoint then came after the minute within
which an idle cluster is expected to stop writing.

## Deleted and replaced files

| Option | A single node | Cost |
|---|---|---|
| Drop the handle, and repair from peers | Loses the values | None |
| Retire the segment, and move its values out | Keeps them | Nothing for the journal; slow, and a batch under way has to be placed again |
| **Copy the file back under its name** | Keeps them | Room for one file. Writes to it wait for the copy |

A write compares its handle's inode with that under the name, after its sync. The count of links would miss a file that
was moved away. That costs one `stat` for each file of a batch, which we have not measured. Once a second all open files
are compared too. A file that was not open is simply lost, and repaired from peers.

## Values whose rows are lost

| Option | Result |
|---|---|
| Repeat each item in the list of extents | Every key comes back, for about twice the index, and a new format |
| Serve the bytes that the list of extents names | Their length, form and checksum are unknown, so an answer could be wrong |
| Keep just those extents | Fails when that list is hit too. An older release would reuse them, and leave rows that overlap live values |
| **Keep all dead blocks of the files from before the loss** | One number in the checkpoint. The room is out of use until the ranges are whole, or have a leader and need it |

The keys don't come back by themselves. `oncekv inspect --save-lost` copies their bytes out. The values of batches that a
damaged journal has lost are not kept, as nothing names them.

## What the simulator catches

Its disk now has handles and hidden damage to the index, and one fault damages each node in turn and then crashes all.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| `verify-only-values`, which is the old `verify` | 147 | `not healthy` |
| `verify-cached-index` | 147 | `not healthy` |
| `verify-without-checkpoint` | 45 | `LostWrite` |
| `trust-open-handles` | 991 | `not healthy` |

At first the last two survived 40 s of seeds: overwrites brought a checkpoint every few seconds, and writes put the deleted
files back. The fault now usually stops the load first.

## The real index under torn writes

Its first 50 seeds found two faults, both in a process that trusted what its killed predecessor had left in the page cache.
A twin record overwrote the only copy that was whole on the device, and a new index's name was never synced. A process now
syncs both copies, and reads them from the device, before its first write. 3,000 seeds pass. Dropping tombstones too early,
or not syncing a table's name, is caught at seed 1. Writing the copies in the wrong order needs two mishaps in a row, and was
not caught in 300 seeds.
