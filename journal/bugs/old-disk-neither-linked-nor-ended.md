# A node on an old disk was neither linked to nor turned away (open)

**Found by** seed 31733, which reports it as "pieces lost". Every read of that value got 503; nothing shows a lost piece.

**How it shows.** n2 gets an empty disk and then an old one, and all five nodes lose power. For the 190 s after the faults end, n2 links only to n4. It and the three others each log that they wait for the other side, and the system range stays down.

**Cause.** The old disk is in format 4, and not among the forgotten folders. To such a folder, unless it is on record, `Footing::judge` answers `Undecided` until the judge has a current record. A record needs the system range,
which is down. A trace shows that answer from all three nodes throughout. That the system range is among those that wait for n2 is inferred.

**Tests.** None but the seed.

Seed 57544 on `7721a58d` also ends with a node on an old disk that hears from no peer. It is not traced.
