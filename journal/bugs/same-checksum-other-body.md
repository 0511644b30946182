# Another body with the same checksum passed for a repeat

**Found by** the round's opening check of storage.

**How it showed.** Records of one size that end with their own CRC-64 all have one CRC. A second such put under a reused idempotency key got
200 in place of 422, and was dropped.

**Cause.** A receipt knew its body only by size and CRC.

**Fix.** From format 4 on, a keyed write's command and its receipt also have an XXH3 of the body. For a value in pieces, the front end takes
that of all the bytes, since the manifest has only CRCs. A receipt or a write without one is compared as before.

**Rejected.** A fix with no format. Replicas work out a receipt from the command, so old and new ones would differ. Comparing a repeat with
the stored value fails once that has been replaced. Putting a digest into the idempotency key would make the second body a second write.

**Cost.** The leader hashes each keyed body on its loop, and an entry and a receipt grow by up to 11 bytes. Until format 4 is active the bug
stays.

**Tests.** `a_body_with_the_same_checksum_is_no_repeat` and `a_large_body_with_the_same_checksum_is_no_repeat`.
