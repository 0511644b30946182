# One wrong clock stopped expiry, ended points and dated objects ahead

**Found by** the round's opening checks of expiry and of the manual's caveats, on 0.5.0.

**How it showed.** A node started first with a clock that was two hours slow, and its ranges expired nothing for an hour. One start
with a fast clock ended a point after 45 s of its 120. A leader that was 50 s fast dated objects 50 s ahead.

**Cause.** "Most clocks" were whichever readings a node had, so a node that was alone was its own majority, and took its peers' arrival
for a leap. Tombstones aged by the cluster's time alone, which follows the fastest clock. And nothing bounded how late a reading was, so
a leader had to be allowed 60 s.

**Fix.** A reading is an interval, from the ping to its pong. Deletes need fresh readings of most voters of the node's ranges. A tombstone
must be old by those too. A leader that has been over 2 s ahead for a second dates by the others.

The first try overruled a leader at once. The stories in `dates_ahead.rs` then failed: when all clocks step together, the readings are
older than the step, and a right clock seems fast. Hence the second, in which a write can still be dated up to 60 s ahead.

**Tests.** The stories `a_node_that_starts_first_with_a_slow_clock_delays_no_expiry`, `one_fast_clock_erases_no_tombstone_early` and
`a_leader_whose_clock_alone_is_fast_dates_no_write_ahead`. `a_clock_that_is_set_back_dates_no_put_before_a_deleted_value` needs
a leader that dates ahead for 20 s, so it now sets all clocks.

**Cost.** A node expires nothing while it hears from no majority of its ranges' voters.
