# Idle nodes wrote a checkpoint every few seconds

**Found by** seed 3108288 on `ab7276d6` and seed 3202271 on `ace4b6b2`, as `never quiet`.

**How it shows.** After the faults, three of six nodes write a checkpoint of 280 bytes every one to five seconds, for good. No entry is proposed, and no disk is full. Each time, the calendar's `kept_ms` has risen by `SET_BACK_MS`.

**Cause.** Each node compares the calendar with the clocks of its own ranges' voters. Here one clock is half a second slow, and another 51 s, so the nodes differ on what most clocks show. Those that are ahead
draw the calendar forward by an eighth of a second each second, and the others take it over and set it back. Those steps add up in `set_back_ms`, and each second of them counts as slow clocks, which must be saved.

**Wrong guesses.** The two changes to room on disk that came just before, which act only on a full node. Then cleanup, which asks for a checkpoint when it has emptied a file.

**Fix.** Small steps back add up on purpose, or clocks that fall behind slowly would expire keys early. They now count net of the steps forward, its own and those that it takes over from a peer.
Clocks that fall behind give no step forward, so those still add up.

**Tests.** `calendars_come_to_rest_though_their_clocks_are_half_a_second_apart` and `disks_come_to_rest_though_two_of_a_range_s_clocks_are_slow` were expected failures. The second cuts a link, so that a node reads no fourth clock.
