# The check of lasting faults asked too much of format 5

**Found by** seeds 2107341, 2203502, 3003209 and 3007597 (`no progress`).

**Cause.** A node was cut off from both its fellows, and suspended. The range's only voter with no broken link was a stand-in, which can't lead. Format 5 passes no request on, so that node answers 503, as the manual said.

**Fix.** Only then, and only before format 6, the check writes through a node with no broken link. The write must still succeed.

**Test.** `a_node_that_is_cut_off_from_its_fellows_serves_beside_a_stand_in_only_from_format_6_on` pins both formats.
