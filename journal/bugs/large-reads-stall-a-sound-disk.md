# One large read made a sound disk count as stalled

**Found by** the round's check of the fix for [hung reads](hung-reads-fail-gets-for-good.md). Release 0.7.0 does not have it.

**How it showed.** Three disks took 2 MiB/s each, and held three values of 15 MiB. `verify` did not end in 100 s, where it had needed 22 to 37 s. Meanwhile every disk counted as stalled again and again,
`status` said DEGRADED or UNAVAILABLE, and some small puts got 429 or 504. At 4 MiB/s one get stalled all three disks, and `verify` took 41 s in place of 11.

**Cause.** `ReadLine::waiting_since` sees progress only when a whole read ends, and allows one at most 3 s whatever its size, or 6.5 s after a slow one. A get then turns to the peers, whose disks are no faster.
A check fails at a stall, and `verify` begins it anew.

**Open.** The case is `large-reads-stall-a-sound-disk`.
