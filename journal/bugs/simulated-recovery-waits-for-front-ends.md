# A simulated `recover` at the second site waited for hours

**Found by** a seed of two sites that failed with `no progress`.

**Cause.** Before it checks the record, the run waited for a moment with no open call. But the front ends' own calls wait seconds for the lost ranges, and overlap. One such moment came after 6,486 s.

**Fix.** It waits only for the calls that go into the record. Each call must still be answered in time.
