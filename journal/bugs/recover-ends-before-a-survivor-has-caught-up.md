# `recover` ends before the survivor has heard of a move

**Found by** reading, in search of the cause of [another loss](former-member-drops-a-moved-value.md).

**Cause.** A survivor had missed a move out of a range that needed no recovery, and was still behind there. It retained the value only when it caught up, after `recover` had asked for its strays.

**Fix.** A node that forces a range has the other survivors' records of the moves into it. It now retains its own values for those first.

**Test.** `a_moved_value_gets_its_new_name_though_the_survivor_has_yet_to_catch_up_on_its_old_one`.

**Cost.** One lookup for each such record.
