# One hash for three logs

## The problem

A header has an XXH3 of its batch's blobs, since [a checksum can't tell a torn batch](bugs/torn-batch-takes-dead-value.md). Each replica's writer took it,
from memory that had gone cold. That was the second largest item of a profile: 9% of the CPU at 150 KB, and 14% at 1 MB.

## The options

| Option | Verdict |
|---|---|
| Each replica hashes as the bytes arrive | Needs no format, but is still three passes |
| A seed for the whole cluster | It would need a secret to be stored, sent and kept from backups |
| The hash as a field of `Value` | Front ends encode values for clients, so a seed could leak, and a hash could be forged |
| **The node that a value first reaches hashes it, with its process's random seed** | Kept. Seed and hash follow the head of peers' messages. A header keeps the seeds, and folds the hashes into its own |

A follower checks the CRC, as before, and trusts the hash that came under the head's own checksum. A wrong hash could only make a restart drop a last batch
that was whole. It lives inside the `Value`, and whatever makes other bytes makes a new `Value`, which has none.

A blob without one is hashed by each writer, as before. That goes for values under 16 KiB, for what the codec makes, and for what is read back from a disk.
A seed takes 9 bytes of a header that is padded to a block.

## The checks

The simulator gives three puts in four a hash, each with another seed, so its power cuts meet mixed batches. Its values never share a checksum, so the story
`torn_batches` makes them all share one. It fails if replay skips the hash of a batch with seeds, and if it takes the seeds in the wrong order.
