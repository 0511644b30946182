# A write that waited in a frozen node applies late, if another starts with a slow clock (open)

**Found by** a later check of the fixes to clocks. Release 0.3.0 has it too.

**How it shows.** A follower is frozen with its clocks, and a put waits in it. The client repeats the put elsewhere, and overwrites the key. The other two nodes are
killed, and one starts with a clock that is an hour slow as the frozen one thaws. The waiting put then undoes the later one.

**The cause.** A node that starts takes the cluster's time from its time of day, and nothing raises that to where it last ran. So nobody tells the frozen node that time has passed.

**What to try.** No fix has been. The witness could hold a time that the node had reached, as in [a fix that was undone](fast-clock-at-a-start.md), and a start could begin no earlier.

**Test.** `so_it_does_if_the_first_starts_with_a_slow_clock` is expected to fail.
