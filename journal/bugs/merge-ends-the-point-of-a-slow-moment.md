# A merge ends the point of a slow moment (open)

**Found by** the round's check of the leads that earlier records had left.

**How it shows.** A folder has three ranges. Two are idle, and one has forgotten a later delete. Two of three disks stall for a second while a reader scans the folder. Its point is good at first.
The ranges then merge, and the point gets 410 when it is 8 s old, though nothing that it needs has been forgotten.

**The cause.** `bring_up` (`node/src/scans/points.rs`) gives idle ranges 0.5 s to log an entry, and the scan then goes on with their old stamps. A merged range has the later of two horizons for all its keys (`Stamps::and`),
and that is after those stamps. The point is exact, and its own cut keeps it, so no check at the scan can see this.

**Open.** The case of the same name shows it.
