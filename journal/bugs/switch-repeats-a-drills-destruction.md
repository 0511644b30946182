# A switch destroyed a version that only an undone drill had destroyed

**Found by** a check of the tombstones of versions, before their release.

**How it showed.** The reverse mirror took the last copy, and succeeded.

**Cause.** The sweep heeded all of its source's tombstones. It also kept its trust from when that site had last been the source.

**Fix.** It reads only the changes since the source last took over, and a change of direction ends the trust. That lists the keys which have changed since then too.

**Test.** `a_switch_does_not_repeat_what_an_undone_drill_has_destroyed`.

**A second fix.** The check of that fix switched back under another prefix, which has no promoted plan, so every tombstone counted again. With no such plan, only those count that are later than the mirror's own beginning.
That compares the two sites' clocks. The test is `nor_does_a_switch_under_another_prefix`.
