# A node with a slow clock listed new objects as old

**Found by** a later check of the fixes to S3's retries and dates.

**How it showed.** Through a follower that was ten minutes slow, `mc rm --older-than 5m` deleted an object that had just been put. No release had this.

**Cause.** Listings [show the present in place of a date that is ahead](objects-dated-ahead.md), and took that from the node's own clock.

**Fix.** They take it from most nodes' clocks, as a leader does. Those overrule a clock that is 2 s slow, so a date up to 3 s ahead may be right, and
is shown as it is. Without that margin, a listed date was still a second off.

**Rejected.** Showing every date as it is: after one fast clock, s5cmd would pass over other new objects too.

**Cost.** s5cmd passes over an object in the last 3 s before its date.

**Test.** `a_node_whose_clock_is_slow_lists_no_object_as_older_than_it_is` in `crates/s3/tests/wire/outlooks.rs`.

**That fix was partial, and the cap is now gone.** A later check showed the same deletions where the slow node hears at most one other clock, as beside a dead node or
nodes of 0.3.0. A listing shows each date as it is stored, as 0.3.0 did. So s5cmd again passes over what a fast clock has dated ahead, which is the milder bug:
`a_listing_shows_no_date_that_is_ahead` is expected to fail.

**Other caps that were weighed.** The later of the node's clock and the request's signed date would show nothing as old to that client. But s5cmd goes by the time of its
first page, so later pages would still lose objects, and so would any listing through the fast node. The test would pass and the bug stay. Overruling a leader that is a few
seconds fast would only narrow it: a lone node, clocks that are wrong together and restored dates remain. No node can tell which clock is right.

**Since then** what stays open here has been [checked, and is a limit](../limits.md) in the manual. Its test is gone.
