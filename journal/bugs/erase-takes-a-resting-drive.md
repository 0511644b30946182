# `init --erase` wiped a running node's own drive while that was away

**Found by** a test of the commands' guards, before any release. A lone node lost 49 of 200 values.

**Cause.** The command asked the index only if the node was stopped, and otherwise relied on the drive's lock. But a node lets go of a drive for 10 s after a fault.

**Fix.** It always asks the last checkpoint whose the drive is, and refuses if it can't read that.

**Test.** `a_drive_that_is_unmounted_is_waited_for_and_a_new_one_in_its_place_is_filled_from_peers`, which pauses the node as the drive returns.
