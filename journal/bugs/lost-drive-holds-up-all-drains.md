# While a lost drive was being repaired, no other member of its node's ranges could be drained or stopped

**Found by** reading, before the release of drives.

**Cause.** The index doesn't say which keys have values on a drive, so the node said in every range that it lacked some. One value that no peer had kept that so for good.

**Fix.** The search for lost blobs lists each for repair, but one may meanwhile pass to a key that the search has visited. So the store notes each drive of which a blob comes to a key unlisted.
After a whole walk with no such note, the list is exact, and the node goes by that. Files that have gone from a drive which is up still count against all ranges, since blobs keep coming to that drive.

**Tests.** `a_drain_waits_only_in_the_ranges_that_still_lack_values_of_another_members_lost_drive`. The simulator's check `false claim` looks for the lost drive's blobs in the range, whether they are listed or not. A walk takes too little time there for a blob to pass it, so a store that never waited for the walk passed 128 seeds.
`a_lost_drive_s_values_count_as_listed_only_after_a_walk_in_which_none_has_changed_its_key` covers that.
