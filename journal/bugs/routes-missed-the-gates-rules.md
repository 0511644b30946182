# The mirror's and the rules' routes missed the gate's rules

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A revoked key's mirror read went on for 32 MiB. A slow mirror held 112 of 128 MiB. A listing of notes took 1.2 GB. Keys of 300 bytes, 300 lifecycle rules or 1,500 buckets stopped a mirror, and the rules a standby too. Reads of rules had no audit line, and an encoded parameter hid a deleted prefix.

**Cause.** Each handler had to opt in to each rule. Four places guessed from the method or had lists of paths, and one limit of 64 KiB held for all JSON.

**Fix.** `router.rs` has one table, with each route's role, audit level and body limit. A limit follows from the largest request that our commands make. `Reservation::hold` can't be called without beginning a transfer. Plans are read a page at a time, and a prefix's notes stay counted, up to 24 MiB.

**Cost.** A JSON body past its limit gets 413, where it got 400. A request that has no route gets no audit line.

**Tests.** Those in `routes.rs` and its folder. `a_mirror_s_slow_reads_leave_memory_for_others` is among them.
