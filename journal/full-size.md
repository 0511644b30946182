# A benchmark at full size

**The problem.** A node of 100 million keys and 15 TB fits on no machine that we have, and what broke at that size showed at no smaller one: salvage, the pace of catch-up, and space that was given back.

| Choice | Why |
|---|---|
| Only the files of values are phantoms: sparse, with writes that are timed and dropped, and reads that give zeros | A first trial also skipped the checksums and the sending of values, and reached 490 MB/s. That took hooks in six crates. This takes one module of the host, behind a build feature, and the disks are modelled at 100 MB/s instead |
| One small layout is aged by real overwrites, and then copied | Loading by puts would take hours, and leave no holes |
| The small nodes have a capacity to match | With the full one they kept so much free that 100 copies overfilled the disk |
| A key's copies are its neighbours | At first each copy had a prefix of its own, so all fell into the last range. Splitting that took 4 of the 5.5 minutes for 10 million keys. Now it takes 3 minutes in all. The price is that the index is a third smaller, presumably since neighbours are alike |

It has run with 100 million keys, in 23 GB. That showed what [a clean stop of all nodes](bugs/full-stop-compares-every-key.md) cost, and that [copies starved the log](bugs/copies-starve-sound-replicas.md). [Sizing](../docs/internals/scale.md#aged-nodes-of-any-size) has the figures.
