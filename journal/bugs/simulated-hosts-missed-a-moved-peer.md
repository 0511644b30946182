# Simulated hosts never looked for a peer that had moved

**Found by** seed 3107040 (`no progress`). A node's name went to another machine while one fellow was down. That fellow started while the two were cut off, and called the old address for good. The new node had lost its address in a crash.

**Cause.** The simulator found peers only at a start. A real host asks for the members' addresses again after each failed link (`host/discovery.rs`). That is from reading it: the history was not run on real processes.

**Fix.** 30 s after the faults have ended, a node that still calls a dead machine meets the one that has its name.

**No test** beyond that seed, which now passes. Other changes may have given it another course.
