# A mirror's write could stop a range, or every tenant's saves

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** With one node down, a value of five bytes whose blob was padded past 16 MiB stopped its range, also after restarts. One with 200,000 edits kept the compute threads busy for a minute. One with six million attributes took a node to 1.4 GB.

**Cause.** The route checked the value's size, but not its blob or its tail, and only after decoding the record. The leader logged the blob, and each peer refused it on the wire.

**Fix.** `Item::is_within_limits` is the one check. The route calls it, and so does the leader before it computes anything. A record of over 64 KiB is not decoded. A blob that is longer than its value is encoded anew. Peers take a message's values up to their sum's limit, so that a log which has such an entry goes on.

**Cost.** None.

**Tests.** `a_blob_or_a_tail_that_no_value_could_have_is_refused`.
