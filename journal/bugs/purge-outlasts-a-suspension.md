# A purge could say OK after its time limit, if its machine had been suspended

**Found by** reading the command.

**Cause.** It timed itself with an `Instant`.

**Fix.** It takes the longer of the times since the boot and by the time of day.

**Cost.** A clock that is set hours ahead during a purge fails it.

**Test.** `a_stopwatch_counts_a_suspension_that_either_clock_has_seen`. It tests the clock alone: no test suspends the command.
