# A write that waits in a frozen node applies late, if the others work on at an earlier time (open)

**Found by** reading, while [a slow start](slow-start-revives-a-frozen-write.md) was fixed. Release 0.3.0 has it too.

**How it shows.** Two nodes are down for minutes, and their clocks are set back by about as much. The third runs on, and is then frozen with its clocks. The two start, and serve. A put that
waits in the frozen node undoes a later one at the thaw.

**Cause.** The frozen node is still ahead, so it doesn't leap. It takes the others' leap for their absence, since they had once known its time.

**Test.** `so_it_does_if_all_others_start_with_slow_clocks_once_it_is_frozen` is expected to fail.
