# Drives behind the flash

## The problem

Most stored bytes are old attachments that few people read, and each live byte took 4.0 bytes of flash. On hard disks alone, release 0.6.0 took 26 to 45 MB/s
and refilled a node at 19 MB/s. Each put seeks between journal and values, each reused hole is a seek, and whatever reads in key order seeks for each value.

| Option | Why not |
|---|---|
| A node for each drive | Twelve idle nodes took 326 threads and 657 MiB. After a power cut, one absent drive of 36 kept all ranges down |
| Shared packs in S3 | Splits, moves, purge and `recover` would have to agree on when a pack may go |
| Erasure codes | A second path everywhere, and no gain while gets set the number of drives |
| Ranges by class of node | One folder has both today's draft and old pictures |
| **A tier within the node** | Chosen. Cleanup already copies, syncs and repoints, and peers already repair single values |

## Who decides what

The host could have owned labels and a table of slots, and split mixed reads. Then the simulator would have had its own copy of the hardest rules. So the boundary has only
paths, labels, files and *mounts*. A job names its mount, and a mount ends at any hang, failure or exchange. That closes the gap between a swap and the store's next look.

The store splits a read by device, and reserves a job's number for the assembly, which runs once the parts have ended. Dead blocks on flash wait only for the parts on flash.
Otherwise a read that hangs for 5 s would keep a small flash from being reused.

A cold file is an ordinary segment with a high number, so pins, sharing, repointing and the list of extents needed no change. A general `Volume` with its own space and budget
was not extracted: a drive has no log, no index and no budget to learn, and shares only the accounts (`Segments`) with the flash.

## What moves

A model with a guessed trace gave 19% of gets to drives when blobs go by age times size, and 32% by age alone. The threshold comes from a sample of 64 files and 64 blobs in each,
not from the last pass: that may be days old, and the first has none. A walk of all keys can't keep up with an import at one end of the key space, so above 80% whole flash files go in turn.

A moved blob's old place stays while a pin may need it. Once pins hold a 32nd of the flash, only blobs that are newer than the oldest pin move. So a backup outlasts an import.

## Freeing dead space

`bench/dead_space.py` tries three ways with files alone: one drive of 2 GiB, 150 seeks or 200 MiB a second, 75% live, even overwrites of values of 150 KB on average.
It ages the space for five turnovers, and then measures. These are single runs, on a busy machine. Each cell has ext4, then XFS.

| Way | Overwrites, MB/s | Written for each byte | Gets a second | Live bytes in file order, MB/s |
|---|---|---|---|---|
| Copy the survivors of the deadest file | 19; 25 | 2.44; 2.46 | 115; 121 | 73; 106 |
| Punch its holes, and write new files | 10; 11 | 1.19; 1.20 | 61; 64 | 12; 13 |
| **Write over its dead blobs, in order** | **63; 76** | **1.00** | **124; 129** | **132; 150** |

We had expected punching to win: on a fresh file system it took 52 to 65 MB/s. With age, every new file is made of other files' holes, in no order, and even one value lies in several.
Writing over holes goes through one file from front to back, so the arm only passes over the survivors. After 20 turnovers on ext4 it still took 64 MB/s.

The store *refills*, and copies only the files that it may not refill. With `refill_below_percent: 0` it only copies. Punching is not built into it.

In the store, with one node and four such drives, even overwrites at 75% full took 53 MB/s for each drive after three turnovers, and wrote 1.00 bytes there
(`bench/drives.py overwrites --nodes 1 --turnovers 3`, one run on a busy machine). By copying it had taken 21 MB/s, and 28 once each step reserved its space first.

What refilling costs: a file is no longer in key order, a blob may lie in a few neighbouring holes, and shingled disks take such writes badly. The disk here has no cache, and charges
nothing for a write that just misses its turn. No real hard disk has been measured.

## Lengths tell the truth

The first version never changed a written block, except in a purge. That made three faults cheap: a late write hits nothing, an old drive has short files, and an old flash finds
its blobs intact. Purges were counted in the label, and a flash that knew of fewer read the whole drive.

Refilling breaks all three. A generation in the label would have cost a checkpoint and a label for each few files, and a day's reading of 16 TB at any mismatch. Instead each change in place
lengthens its file twice, by a block before it and a block with it, and the account follows only at the end. One comparison at each mount then covers everything, file by file:

| The file is | Its blobs | Its dead blocks |
|---|---|---|
| Missing | Are repaired | |
| As long as its account | Are trusted | May be refilled |
| Shorter or longer | Are read and checked, and count as lacking until then | Are never refilled: a write may yet land there, or the current flash may point there |

At first all blobs of a short file were repaired. But a copy from before one purge has only short files, and their repair needed the drive's room a second time.

A purge does the same, so the label lost its count. The price is one more sync for each step, and after a crash a few files to read.

Two histories that lengthen two copies of one file by the same amount look alike. That takes a copy of the drive, a crash within a write, and two swaps. Checksums still keep
answers right, and the scrub finds the rest.

## When a file may go

A file that the accounts don't know is nearly always dead: a crash came before its checkpoint. The first version removed those as soon as the node lacked nothing. But an old flash of a single node lacks nothing, as far as it can know, and
removed within a second what the current flash needed. Now they stay until room is short, or a purge. Each checkpoint sets four file numbers aside, so a higher one proves that the flash is old, as
over four longer files suggest. Such a drive is *ahead*, and nothing on it is removed or written over until the other drives are full, or a full flash has no other way out. While the node is known to have lost batches, that also takes other nodes that serve its ranges.

A drive that is taken off the list is only read. A copy of the data folder remembers the original's paths, and would have emptied the original's drives.

## What is left

- A purge remembers clean files only until the next mount.
- During a salvage, blobs move only into the drives' free space, which is about 3% of them once they have aged.
- The last drive can't be emptied onto the flash, except by losing it.
- No node of 200 TB has been run, but only one with as many files, and 80 million keys. Choosing a file looks at all of its drive's, and finding a lost drive's blobs walks all keys.
