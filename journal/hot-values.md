# Hot values

## The problem

Only a replica served a value. On 15 nodes with links of 100 Mbit/s, one document of 150 KB was read 400 times a second, which is a third of what all links carry.
61 to 66% of those reads failed, and others' saves had a p99 of 1.8 to 3.8 s. The same reads over 300 documents did no harm.

## Options

| Option | Outcome |
|---|---|
| More replicas of a hot range | Rejected on paper: it copies a whole range for one key, takes seconds, and slows that range's writes |
| A cache with a lease | Rejected on paper: an answer would depend on clocks |
| Nodes tell the Rust client that a key is hot, and it spreads those reads | Rejected on paper: a client knows few nodes, and the bytes would still cross links that saves need |
| **Keep the value, and check its version at each read** | Chosen, both in nodes and in the client. The check is an ordinary read without the value, so nothing about consistency is new |

A value is kept once the same version has been fetched twice. Keeping it at the first fetch would add a round trip to each read of a document that is saved as often as it is read.

Each cache has two generations of 8 MiB, and a generation lasts at most 5 s. So a value that nobody reads is gone in 10 s, and a crowd of cold values can't push out one that is in use.
A node also empties its cache for a purge, and when it is short of memory.

## Measured

One run of the trial above, through the Rust client, on a busy machine: no read failed, with a p99 of 8 ms, and others' saves had a p99 of 17 ms.
That is the client's cache alone, since it reads from replicas. The nodes' cache is shown only in the simulator, where 20 reads cross the link twice.

## What is left

A value of over 4 MiB is not kept. Readers that all go to one node still fill that node's link, so plain clients need a balancer.
