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

The cost: a change rewrites the table, so keys are limited to 1,000 and buckets to 10,000.

## Revocation

In the first release a revocation waited 1.25 s and hoped. A node that had been paused meanwhile still wrote with the key,
and so did an upload that had begun before. Three things are wanted at once: a revocation that is final, no read for each
request, and service while the system range is down. These were reasoned, not measured:

| Option | Why not, or why |
|---|---|
| A lease that only the system range renews | Its outage becomes everyone's |
| Keep the last copy when the system range does not answer | A node can't tell that outage from its own isolation, which is just when it misses a revocation |
| Acknowledge only once every node has confirmed | Exact, but one dead node of 120 would keep a leaked key from being revoked |
| An entry in every range's log | Exact with no clock, but it takes 200,000 commits, any unavailable range blocks it, and a stream that is being sent consults no log |
| **A lease that the system range, or else half of the nodes, renews** | Chosen. A revocation needs more than half of the nodes, so the two sets meet |

A revocation returns at once when every node has confirmed. Otherwise it waits 3.3 s after more than half have, until the
leases from before have run out.

A lease alone leaves a gap: a node can be paused between its check and its act. Reads close it by checking again once the
store has answered, and before each write to the socket. A write carries a permit, which its leader checks against its own
copy; a node confirms a revocation only when the writes that it had let in have ended. A leader that is paused with such a
write is replaced within 2.3 s, inside the revocation's wait.

On three real nodes, a revocation took 0.4 s with all up. With one paused in the middle of 16 clients' puts, it took 4.4 to
6.3 s in six tries, and no put of theirs appeared after it. The questions travel on the control lane: behind forwarded values
on a jammed link, leases would run out.

Copies live in memory. A node that restarts has none, so it vouches for nothing and leads no permitted write until it has
one. It waits out one round of questions before it asks its peers, or it could confirm a revocation, restart, and take an
older copy while that round still counted it.

## Half of which nodes

Release 0.2.0 had each node count halves by the nodes that it knew, and we took the gap for remote. It was not: with two of four
cut off, a fifth joined, the revocation settled as 3 of 5, and the pair renewed its leases as 2 of 4. A revoked key read and wrote
10 s later. These were reasoned, not measured:

| Option | Why not, or why |
|---|---|
| Renew only with more than half | Two joins, or two forgotten nodes, open the same gap |
| A list of nodes in a table of its own | A node could have the new list without the last revocation |
| A list that changes only once more than half of the old one has confirmed | Replace three nodes of six, and no key can ever be revoked again |
| **The list in the table, with the old one beside it until more than half of that has confirmed, or every node that is left** | Chosen |

The last clause trusts that forgotten nodes are stopped, and matters only if they are half of a list. The list is an attribute of
the table's value and an optional field of a copy, so 0.2.0 ignores it, and it needs no new format.

Secrets are stored as they are, not hashed, because checking an S3 signature takes the secret itself.

## A pause that a hypervisor hides

A node whose clocks all stood still uses the rest of its lease, up to 3 s. Writes are safe, as their leader checks too. For reads, each answer
that confirms one would have to bring the table's serial. That is a change to every read, and would still not stop a download that is under way.
So this was left, and the manual states it.
