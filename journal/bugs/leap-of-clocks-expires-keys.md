# A leap of the clocks deleted keys early

**Found by** the round's opening check of the manual's caveats, on 0.5.0.

**How it showed.** All clocks were 50 minutes fast for 40 s, and 20 of 20 keys went 29 minutes early. After a year's leap, a rolling
restart deleted 20 of 20 keys that had 30 days to live.

**Cause.** `Calendar` believed any leap of under an hour, and each start had a new one.

**Fix and cost.** See [the time by which things expire](../time-of-expiry.md). At first an acceptance was carried out by the node that
got it. One with no replica reads too few clocks, and refused for ever, so it now goes to the system range's leader.

**Tests.** The stories `a_leap_of_all_clocks_expires_nothing_across_restarts_until_an_admin_accepts_it`,
`nodes_that_all_start_a_year_later_expire_nothing` and `a_key_that_was_put_while_all_clocks_were_slow_lives_for_its_whole_time`.
The story of a lifecycle that restarts all nodes two days later now accepts the clocks.
