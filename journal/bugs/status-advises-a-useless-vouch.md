# The status advised a vouch that could not help

**How it showed.** A node was off for 70 s, and so lost its vote. A second died, and the first returned. The ranges waited, as they must, and `status` suggested `node vouch`. That changed nothing.

**Cause.** It went by the count of a range's members that are down. A vouch needs a majority of the *voters* up, and here there were only two.

**Fix.** An outage says whether it lacks voters. The status then advises an empty node under the missing name.

**Test.** `an_empty_node_is_advised_in_place_of_a_vouch_where_one_of_only_two_voters_is_down`.
