# A range stayed short of a member among drained nodes (open)

**Found by** seed 14116 on `3a4c71e3`.

**How it shows.** No node has died. The run has drained three nodes of five, which the server would refuse. One range has two members, and the status stays `DEGRADED`.

**Cause.** A drained node no longer takes a repair, so the range has no host to go to. How it came to have two members is not traced.

**Not done.** `fae46551` has the simulator's operator call off a drain, as the status advises, and the seed then passes. That would hide the untraced part.
