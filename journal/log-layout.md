# The log's layout

## The problem

A value must be written once, and its blocks must be usable again when it dies, without moving its neighbours. The
reference disk allows 3,000 operations a second, which at 40 KB a value is barely more than one for each.

## Options

| Option | Verdict |
|---|---|
| Append headers and values to one file | One write a batch, but order is tied to position, so dead space comes back only by copying or punching |
| Headers chained through the value files, each naming the next | One sync a batch, not two. But replay becomes dependent random reads, a damaged header hides all later ones, and dead headers leave 4 KiB holes everywhere |
| **A ring of headers, and values in any free blocks** | Chosen. Two files are synced, side by side |

A first probe with `fio` on the reference disk settled two things:

| Probe | Result |
|---|---|
| 128 KiB direct writes into space that was reserved but never written, a sync every 4 | 70 MB/s; each sync took 4.7 ms, as it commits the file system's journal |
| 40 KiB direct overwrites, a sync every 16 | 105 MB/s, the cap; each sync took 0.35 ms |
| The same, a sync every 4 | 98 MB/s, at exactly 3,000 operations a second: **a flush counts as an operation** |

So overwriting in place is much cheaper than appending, and the size of a batch decides the speed on small values.

## Decisions within it

- **Values carry no label.** The starting design wanted values to say whose they are. A label makes a value of exactly
  8 KiB take three blocks, which is 1.5 bytes written for each byte. The pointer holds a CRC-64 of the value instead,
  which catches stale and misdirected blocks as well as a label would, and the index maps blocks back to keys. The
  price: a node whose *index* is damaged fetches all its values again.
- **Values of up to 1 KiB live in the header and the index.** They are written several times, but would otherwise take
  a block each.
- **Free space is not stored.** A bitmap for 15 TB is 457 MB, and random deaths dirty all of it between checkpoints.
  The index lists live extents, with blind inserts and removals. Memory holds five counts for each file, and a file's
  holes are worked out when the log turns to it.
- **Trimming pins nothing.** An applied entry keeps no location. To send it, the leader looks the key up; if the
  version has been overwritten, the entry goes without its value, since a later committed entry replaces it. A slow
  follower therefore holds no space on the leader, and is sent only what is still live.
- **Each start has its own salt,** and begins with a checkpoint. Headers from earlier starts can then never be taken for
  new ones, whatever was torn.
- **Each header names the last batch known to be synced.** A bad header at or before that is damage, and the node
  starts in doubt. A bad one after it is a torn end.
