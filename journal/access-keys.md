# Access keys and buckets: one value, copied to every node

Every request needs its access key, and every S3 request its bucket. Both live in the system range, which must stay off the
data path: requests go on while it has no majority, and 400,000 a second can't each read it.

| Option | Why not |
|---|---|
| A record for each key, cached on first use | A node that had not yet seen a key would refuse it during an outage |
| A record for each key, all scanned every second | 120 nodes and 10,000 buckets make 1.2 million records a second |
| The same, with a stamp that says when to scan | The record and the stamp are two writes, so a crash between them hides a revocation |
| Cached entries that expire | Safe for revocation, but the system range's outage becomes everyone's |

These were reasoned, not measured. Each table is instead one JSON value. A change is one conditional write, which also makes
the limit on its size exact. Each node asks for its version once a second, and reads it only if that changed. A miss
is confirmed with the store, and misses share one read, so new keys work at once and a flood of bad ones costs little.

The costs: a change rewrites the table, so keys are limited to 1,000 and buckets to 10,000; and a node that can't read the
system range honours a revoked key until it can.

At first a revocation returned at once, and took hold within a second. It now waits out that second, so that an operator who
sees the command end can rely on it. `DeleteBucket` uses the same wait to notice puts that raced with it.

Secrets are stored as they are, not hashed, because checking an S3 signature takes the secret itself.
