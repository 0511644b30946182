# A write that waited in a frozen node applied late, if another started with a slow clock

**Found by** a later check of the fixes to clocks. Release 0.3.0 has it too.

**How it showed.** A follower was frozen with its clocks, and a put waited in it. The client repeated the put elsewhere, and overwrote the key. The other two nodes were
killed, and one started with a clock that was an hour slow as the frozen one thawed. The waiting put then undid the later one.

**Cause.** A node that starts took the cluster's time from its time of day, and nothing raised that to where it last ran. So nobody told the frozen node that time had passed.

**Fix.** The time is on the disk beside whatever a late change could undo. A node logs it before an entry, at most once a second, and saves it with each checkpoint, which
covers copies. A start begins no earlier, and goes back no further. Every majority has a member with the later write, and so with its time.

**That was not enough.** We had taken it that the waiting write has expired by that time. A later check of the clients' records showed that it hasn't, if the later write came within 10 s of the freeze
and the others died just after. A start whose time of day is over 10 s before the noted time knows that its clock is wrong, and not how long it was down. It now begins 25 s beyond the noted time, so the frozen node leaps.
If all its peers answer and are behind, it goes back to them, as from a fast clock. Those 25 s count as absence, or they could hide a long one.
A clock that is slow by no more than the time down and 10 s doesn't show, and [stays open](frozen-ahead-of-the-others.md).

| Other option | Verdict |
|---|---|
| Keep it in the witness, as [a fix that was undone](fast-clock-at-a-start.md) did | A reboot loses it, and that is when clocks are set wrong |
| Save it only with checkpoints | After an idle hour, the log may have a write that is an hour later |
| Put it into each command | It needs format 4, and adds to every entry |
| Start from the disk's time alone, and trust no time of day | Every start would leap, and refuse its first connections. Nodes that had been down would also be [behind one that had not](frozen-ahead-of-the-others.md), with no wrong clock |

**Cost.** About 40 bytes of log in each second that has a write. The record looks like the ballot of a range 0, which release 0.3.0 keeps and ignores.
A node that is back within 15 s with a slow clock is [like one with a fast clock](fast-clock-at-a-start.md): beside a silent node, it fails the others' writes once.

**Tests.** `a_frozen_node_s_write_stays_expired_if_the_first_peer_starts_with_a_slow_clock`, `a_frozen_node_s_write_stays_expired_if_only_its_peers_logs_show_that_time_has_passed`, `a_frozen_node_s_write_stays_expired_if_its_peers_logs_end_just_after_the_freeze`,
`a_node_that_restarts_at_once_with_a_slow_clock_fails_no_other_node_s_writes` and `a_start_neither_begins_before_the_noted_time_nor_goes_back_beyond_it`.
