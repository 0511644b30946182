# A catch-up delayed its own pings, and never ended

**How it showed.** Behind a slow link with a deep queue, a node received 56 MB and kept 0.02.

**Cause.** TCP filled the queue with 4 s of values. Pings waited in it, so the peers counted as down, and their answers were thrown away.

**Fix.** [A sender keeps only 0.3 s of bytes under way](../peer-links.md#lanes-that-pass-nothing-and-lanes-that-pass-too-much) on a lane that has shown itself slow.

**Test.** `a_slow_lane_stays_full_and_its_queue_stays_short`.
