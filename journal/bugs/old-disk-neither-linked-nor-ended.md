# A node on an old disk was neither linked to nor turned away (open)

**Found by** seed 31733, which reports it as "pieces lost". Every read of that value got 503; nothing shows a lost piece.

**How it shows.** n2 gets an empty disk and then an old one, and all five nodes lose power. For the 190 s after the faults end, n2 links only to n4. It and the three others each log that they wait for the other side, and the system range stays down.

**Cause.** Not proved. `Footing::judge` answers `Undecided` to a folder that missed format 5 while the judge has no current record, and a record needs the system range, which waits for that node.

**Tests.** None but the seed.
