# S3 gave no checksum of a put that our client had sent as edits

**Found by** the simulator: seed 401227 at 77210f41. A put was stored as a tail, and resent whole under the same key. The ledger expected its item to have the put's checksum.

**How it showed.** No listing of either API has a checksum, and the ETag comes from the version. But with `x-amz-checksum-mode`, or in `GetObjectAttributes`, an object had a CRC64NVME or none, by how a client had happened to send it.
An SDK then skips its check of the download, and says nothing.

**Cause.** Nobody reads the value to add to its tail, so its checksum is not known.

| Option | Verdict |
|---|---|
| Keep the client's checksum in the tail | Nothing has checked it. A false one would fail every later download of intact bytes |
| Rebuild the value on the leader | Each save would cost what a whole one does |
| **Work it out when S3 is asked for it** | Chosen. It also covers a `PATCH` |

**Cost.** A get has the bytes anyway, and adds one CRC. A `HEAD` or `GetObjectAttributes` that asks for the checksum of a value with a tail reads that value.

**Tests.** `s3_gives_the_checksum_of_a_save_that_travelled_as_its_edits`. The ledger now takes an item without a checksum for just those puts that were sent as edits. It also checks each put's size,
and the bytes of those that were sent only as edits, which it had passed over.
