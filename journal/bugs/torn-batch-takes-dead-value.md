# After a power cut, a key had another key's deleted value

**Found by** the round's opening check of storage. Its check of leads then showed repair spreading the wrong bytes to all replicas.

**How it showed.** With values of one size that end with their own CRC-64/NVME, a power cut let a batch's header land and not its blob.
The key then gave a deleted page of another key, with 200, and `verify` said OK.

**Cause.** Replay decides whether the blobs of a batch that may be torn have landed. It went by each one's CRC, and all such values have
the same. So the dead value in the reused blocks passed. The simulator's values are random, and never collide.

**Fix.** A header has an XXH3 hash of its blobs, seeded with the journal's salt, and such a batch counts only if they match it. The field is
optional. Releases 0.2.0 and 0.3.0 ignore it, so it needs no new format.

**Rejected.** Seeding the CRC: two values of one length with equal CRCs have equal ones under any seed.

**Cost.** Ten bytes a batch, and one pass over each blob on the loop. It does not find bytes that were already wrong, and the last batches
that 0.3.0 wrote are still judged by their CRCs.

**Test.** `a_torn_batch_is_dropped_though_its_blocks_hold_other_bytes_with_the_same_checksum`, in the storage crate.
