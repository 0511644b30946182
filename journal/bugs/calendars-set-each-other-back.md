# Nodes set each other's calendars back for ever (open)

**Found by** the simulator (seeds 3108288 and 3202271, `never quiet`).

**Cause.** One node's clock is far behind, and another's by half a second. A node that reads only those two and one more takes that half second for the time of most clocks, and sets the shared calendar back.
Its peers make that up again. The steps add up in `set_back_ms`, so every few seconds the calendar counts as set back, and each node with deadlines makes a checkpoint. No key was seen to expire early or late.

**Not tried.** The steps could be counted net of what has been made up since.

**Test.** `disks_come_to_rest_though_two_of_a_range_s_clocks_are_slow`, which is expected to fail. It cuts a link, so that the node reads no fourth clock.
