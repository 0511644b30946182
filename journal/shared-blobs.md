# Several keys can own one blob

Duplicating a folder of 300 MB wrote 280 MB to each disk. A kept version will need its base beside the current one's, too. But every extent had exactly one key, and died with that key's record.

| Option | Why not, or why |
|---|---|
| Move the place into a table of blobs, with a count | A get pays a second lookup. Cleanup, the scrub, repair and salvage would each need a second kind of owner. A record that damage brings back would lower the count twice |
| Each record names the others | Every copy rewrites all of them |
| **Each record keeps the place, with a flag, and a table names the owners** | Chosen. Reads, the scrub and repair are as they were, and a plain put tests one flag |

The list of extents still has one key for each, the least of the owners. So all that walks a segment is unchanged. The table is local, and can be worked out from the flags.

| Trap | Answer |
|---|---|
| A snapshot of one owner needs the blocks after another has died last | Each owner's death goes to the pins, and only the last frees the blocks, as for a move |
| Cleanup moves a blob under one key | It repoints all owners in one step. So a copy shares a blob with at most 63 others |
| Sorting would draw a blob to each owner's neighbours in turn, for ever | It leaves shared blobs alone, unless their file is emptied |
| A prefix delete holds records from before its first delete | No death changes another owner's record. The last owner loses its flag at the end of the turn |
| A catch-up takes a blob from its old key to give it to the new, though it may only have been copied | It lends it instead. The old key's delete follows, if there is one |
| A record from the past lacks the flag, or the blob | Salvage first checks each owner in the lost span, and lists the extents under the least that is left |
| The table itself loses rows | It is made again from all items, and so is the list of extents. That blocks the start |
| Copies could fill a range with more than any other node can take | A node counts borrowed bytes as used |
| A delta's copy could carry its base past a purge | As for a move, it is then written anew |

A random test of salvage found one mistake in 140 runs. A contest for blocks was judged by the least owner alone, so an intact key lost its blob to a record from the past.
Two seeds of 2,500 found another. Marking a blob as damaged wrote back the slot as it had been located, and so dropped a flag that it had got since. Its key's delete then freed the other owners' blocks.

At first each change to an owner read all of them, which limited them to 64. A base can have hundreds of [versions](kept-versions.md), so a change now reads the first three.

## Between ranges

`mv -r` to a folder in another range read 1,000 values, compressed them and wrote them again, though the same three disks had them. Taking the blob as the entry applies is not enough. Two logs have no order
between them, so a replay may apply the source's delete first, and lose a blob that the node has acknowledged.

| Option | Why not, or why |
|---|---|
| The unapplied entry is an owner, from when it is appended | It changes the journal's header, the check of a torn batch, and the spares |
| The source's delete leaves a hidden owner on that node | A replica that copies its range skips that entry |
| The same, through the source's log | It can go only once the target's replicas have a checkpoint. That is the next option with one more step |
| **Stage the item, and commit only once a majority has a checkpoint of it** | Chosen. It needs no new state. If no majority answers in 1.5 s, the batch writes its values |

A checkpoint costs more than a few small values, so a batch borrows only from 1 MiB on. Moving 1,000 files of 40 KB now writes no value, where it wrote 40 MB to each disk.
With folders in memory it is no faster: 255 to 297 ms against 259 to 303, in three alternate runs on four busy cores. It still asks for each source's item by itself. Without the wait for the checkpoint,
a power cut of all nodes lost every moved value. Items with 7 KB of attributes made about 70 sections, and such a batch got 429 in 3 of 11 tries. So a long item is written anew.

## Not built

A new replica shares blobs only between the versions of one key. It fetches one for each copy, which is why copies count against the disk's room.
