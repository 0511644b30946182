# A revocation beside a range with no majority was never logged

**Found by** a later check of the fixes to the core. No release had it.

**How it showed.** The first call got 504, though the key had stopped working, and the repeat got 404. No log said that the key was revoked.

**The cause.** The line came after [the barrier](revoked-key-writes-beyond-a-cut.md), and only if the same call had removed the key.

**The fix.** It is logged as soon as the key is removed. That costs nothing.

**Test.** `a_revocation_is_logged_though_a_range_has_no_majority`.
