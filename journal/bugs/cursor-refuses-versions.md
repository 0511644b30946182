# A cursor was refused beside `versions`

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** The second page got 400, if it was asked for as the manual says.

**Cause.** The parameter was read only for a new scan, and an unread one is refused.

**Fix.** It is read for both.

**Cost.** None.

**Test.** `a_cursor_may_be_given_with_versions_again`.
