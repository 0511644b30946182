# Short leaps of the clocks still expired keys early

**Found by** the author of the fix for [long leaps](leap-of-clocks-expires-keys.md), who left a story that was expected to fail.

**How it showed.** All nodes started with clocks half an hour fast, and a key with 19 minutes to live went.

**Cause.** The calendar believed a gap of up to an hour while all nodes were down, and made up any lag of up to 30 s.

**Fix.** It believes no gap. A checkpoint has the machine's boot and uptime, which measure the gap unless the machine has rebooted.
It makes up only a lag of up to 1 s, which the slack of 3 s covers.

**Cost.** After a reboot of all machines, nothing can tell a long outage from a short one and a leap. So things then expire late, by the
outage and up to ten minutes more, until `oncekv rule accept-clocks`. An outage of processes alone no longer needs that, however long it is.
A node with nothing that can expire no longer reports a lag, or makes checkpoints for the calendar.

The first try saved each new calendar at once. That changed seven stories that have no expiry, one of which checks that an idle cluster writes nothing.

**Tests.** `nodes_that_all_start_with_clocks_half_an_hour_fast_expire_nothing`, `leaps_of_a_few_seconds_expire_nothing_early` and
`an_outage_of_all_processes_delays_no_expiry_however_long_it_is`, all seen to fail.
