# Slow notes hid the mirror's lag

**Who found it.** A reading of the code.

**How it showed.** While the notes took over 2 s to read, `/metrics/cluster` had no `oncekv_mirror_lag_seconds`, so its alert could not fire.

**Cause.** A timeout or an error was taken for "no mirrors".

**Fix.** A node remembers the prefixes that it last read. Each whose notes don't come in time is infinitely far behind. A node that has never read them still can't tell that there is a mirror.

**Test.** `a_mirror_whose_notes_are_slow_to_read_is_infinitely_far_behind`.
