# A node that had been cut off made expiry follow a leap

**Found by** a check of the fix for [leaps of the clocks](leap-of-clocks-expires-keys.md), which had brought it in.

**How it showed.** One node was cut off while all clocks were two hours slow. On its return, 20 of 20 keys went that had been put meanwhile to last an hour.

**Cause.** The others' calendars had followed the clocks back. That node's had been kept for longer, and won.

**Fix.** Following the clocks back counts as 50 days of keeping. Never taking a later time was ruled out: a node that has rebooted would stay behind for good.

The same mistake was beside it. Clocks that were slow only between two comparisons gave early deadlines that no calendar followed.
So no deadline counts from over 2 s before the calendar.

**Tests.** `a_node_that_was_cut_off_while_all_clocks_were_slow_brings_back_no_later_time` and
`a_key_that_was_put_while_all_clocks_were_slow_for_a_moment_lives_for_its_whole_time`, both seen to fail. The fix costs nothing.
