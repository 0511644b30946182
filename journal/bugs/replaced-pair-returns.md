# Two replaced machines served stale values beside their crashed successors

**Found by** a review of the known issues, which had blamed this on release 0.3.0.

**How it showed.** n2 and n3 were replaced in turn. Their successors took puts that n1 missed, and crashed. n1 and both old machines started, and 21 of 21 reads were stale, under `HEALTHY`.

**The cause.** A replaced folder was kept out only while its successor answered. Each old folder left its doubt on the word of n1 and the other.

**The fix.** [Retirement](../retirement.md).

**Tests.** The stories in `crates/sim/tests/stories/retirement.rs`, and one random run in 32.
