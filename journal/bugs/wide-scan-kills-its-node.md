# A scan over many ranges ended its node

**Found by** the second check of this round's fixes. It was in no release: [the fix for fast clocks](fast-clock-hides-a-rollback.md) brought it.

**Cause.** The room for a point's steps was worked out from a tuple that stood for its other fields, and the new field was not in it. The assertion that a shortened point fits then failed.
The tests had long points only without that field.

**Fix.** The room comes from the longest `Point` with no steps, so a new field doesn't compile until it is counted.

**Test.** `a_point_fits_whatever_the_length_of_its_bounds`, seen to fail.
