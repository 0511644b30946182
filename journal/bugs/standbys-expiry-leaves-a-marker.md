# A standby's own expiry left a marker for good

**Found by** a reading of the code.

**How it showed.** A key that had expired at both sites had two markers at the standby. One stayed after the source had destroyed the key's history.

**Cause.** It passed for a client's delete.

**Fix.** A marker that follows a restored value, and came once that was due, goes as soon as a later version is there or that value goes.

**Test.** `a_standby_s_own_expiry_leaves_no_marker_beside_its_source_s`.
