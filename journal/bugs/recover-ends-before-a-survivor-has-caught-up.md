# `recover` ends before the survivor has heard of a move

**Found by** reading, in search of the cause of the failure below.

**Cause.** A survivor had missed a move out of a range that needed no recovery, and was still behind there. It retained the value only when it caught up, after `recover` had asked for its strays.

**Fix.** A node that forces a range has the other survivors' records of the moves into it. It now retains its own values for those first.

**Test.** `a_moved_value_gets_its_new_name_though_the_survivor_has_yet_to_catch_up_on_its_old_one`.

**Cost.** One lookup for each such record.

**Not traced.** A survivor was stopped during a move, 5 MB of writes to the old name's range, and a purge that failed. In two of four runs on a busy machine, `recover` named the key and gave the value no name. One of those was with this fix.
