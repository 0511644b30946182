# Collectors look only at the bundles that entries have flagged

Each node walked all bundles of the ranges that it led, for ever, with two lookups for each. For 5 TB in parts that took 50 minutes, and a replaced value's space came back no sooner.

## What the walk was for

The first plan was a row that an overwrite or a delete leaves. That covers one of the walk's five jobs. It also found writers that had died, parts that a completion left out or
that came after it, pieces whose collector had died, and whatever `recover` had done.

| Option | Why not, or why |
|---|---|
| That row, and a key for each open bundle | Two more writes for each value. A part that comes late needs one too, and a full disk refuses them |
| Walk only the ranges whose stamp has moved | Ids are random, so every range's does |
| Keep the walk as a slow scrub | It leaks nothing, but never ends |
| **Each entry that writes a piece or a record, deletes a record, or replaces a manifest flags the bundle** | Chosen. It takes no further entry, and can't be lost in a crash |

A flag only asks for a look. What may be deleted is decided as before, from the record and the key. So a wrong flag costs a lookup, and a missing one can leak but not lose.
A flag is erased only if its stamp is the one that was listed before the look.

It is filed under its range's first key, not the client's. A purge then has no name to erase, and a range has one flag for a thousand pieces. A merge files the upper range's anew.

## Bundles without flags

Format 4 leaves none, and `recover` may lose them. A stored cursor for one walk of the cluster would need puts, and one node would take two days for 600 TB. So each node remembers which
stretches it has walked since it started or heard of a recovery, and walks the others as it comes to lead them. It does so again after ten minutes, since other leaders may
have come to format 5 later. A first version stopped walking in the round in which it saw format 5, and so missed a delete just before. The second left a value for
those ten minutes if a slower leader replaced it, which one seed of 6,000 showed. So a collector that has met format 4 now goes on walking until then.

The walk now lists one entry for a bundle's pieces, and not one for each part.

## Not in use: scans' pins in place of keep-alives

A scan can hold a bundle with no write, if a collector asks the nodes whether any open snapshot has that key's manifest. No later scan can have it, so one full answer of "none" is final.
A trial of 150 lines passed the tests of scans and 131 seeds of the front ends. It would delete `scans.rs` and `cohorts.rs`, but only with format 4, whose collectors know nothing else. So it gains
nothing yet, and three things are open:

- A snapshot outlives its node's place in the range. Asking only members would end a long backup with 410 after a move, so the trial asks every node. That is unmeasured on a large cluster.
- A node goes through all its snapshots for each question, and may have 65,000. They need an index by span.
- The parts that a second completion left out don't wait for a scan's pin.

## What was deleted

The walk's turns for pruning, and its lists of runs. The product grew by about 300 lines.
