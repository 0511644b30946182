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

## Not built

- **Sharing between ranges on the same nodes.** Taking the blob when the entry applies is not safe. A node may apply the source's delete first, as may its replay, and so lose a blob that it
  has acknowledged. The unapplied entry must be an owner itself, from when it is appended. That changes the journal's header, the check of a torn batch, and the spares.
- **Sharing in a catch-up.** A replica shares only the blobs that it had before. A new one fetches a blob for each key. Kept versions need that changed, or they would store a base once for each version, and be charged for it.
