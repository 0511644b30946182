# Two restores at once took each other's staged rows

**Who found it.** A check of the new restore, before its release.

**How it showed.** A restore among other keys said that it had restored 1,500 keys, and had restored 240. Another had begun meanwhile.
And a plain restore that woke from a stall promoted the standby or the mirror's target that its prefix had since become.

**Cause.** Each begins by dropping what a killed one may have staged, and one among other keys had no claim that it could lose. A promotion didn't ask whose plan it ended.

**Fix.** Such a restore takes a *turn* at its prefix, which ends all that overlap it, as a lock does. It checks that with each new ticket, and at its end: an install that finds no row needs no new ticket, which the first fix missed. A restore promotes only a plan of its own generation.

| Option | Why not |
|---|---|
| Look each key up at the end | A client's delete looks the same as a loss |
| Install only the rows of its own round | A lock drops them all the same, and nobody could drop a killed restore's |

**Tests.** `a_restore_among_other_keys_fails_if_another_has_dropped_its_staged_rows`, the test after it, and `a_restore_that_has_stalled_promotes_no_copy_that_has_begun_since`.

**Cost.** Two small writes for each such restore, and a read with each ticket.
