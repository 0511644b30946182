# The scrub read a base once for each version, and never reached damage

**Found by** the round's opening check of the store.

**How it showed.** A node with 5.6 MB of values scrubbed 1,685 MB, and had not found a damaged value behind a document with 3,000 versions.

**Cause.** The scrub and `verify` read each row's blobs, and thousands of rows can share one.

**Fix.** The scrub reads a shared blob under the least of its owners. A repair there moves all the others. `verify` skips a blob only if a later
version of the same key has it, since any other owner may lie outside the span that it was asked to check.

**Cost.** A lookup among the owners for each shared slot, off the loop.

**Test.** `the_scrub_reads_a_shared_blob_once`, in the store's `shared.rs`.
