# Keeping a scan's values

## The problem

A scan reads a snapshot, so a value that is overwritten meanwhile must keep its blocks. Each write was compared with
every open scan, each scan listed the keys that had died under it, and all broke at 200,000 keys. Scans gave way only at a
tick, and only once they held nearly all the free space. With a first page every 0.3 s beside 16 writers, on 128 MiB nodes that
were 25% full, 303 of 4,251 puts got 507.

## Options

| Option | Verdict |
|---|---|
| Hold all that dies until the oldest scan ends | Costs a write nothing, but one long backup holds every overwrite on the node |
| A tree of the scans' spans | Each write still meets every scan that covers its key |
| Ask each snapshot whether it points at the blocks | A read of the index for each death and scan |
| **List the deaths, and sift the list off the loop** | Chosen |

Each place in the index notes the batch from which it has been there, in about five bytes. A scan needs an extent if it began
between that and the death, and covers the key. Only the newest such scan has to be asked, so one pass over the scans, newest
first, decides a whole list. A scan thus holds only the first death of each key, without remembering any.

Scans may hold three quarters of the free space, and 256 MiB of memory, which is about 2.5 million extents. The oldest that holds
its share goes first, with the older ones on its keys, since breaking it alone would free nothing.

The same case now gives no 507 in 26,964 puts of 200 KB, and the slowest took 76 ms, where it had taken 1.9 s.
