# `recover` ends before the survivor has heard of a move

**Found by** a case of `recover` beside a purge, on a busy machine.

**How it showed.** A survivor had missed a move out of a range that needed no recovery. `recover` exited with 0, and the value had no name.

**Cause.** By reading: the survivor was still behind in the old name's range. It retained the value only when it caught up, after `recover` had asked for its strays.

**Fix.** A node that forces a range has the other survivors' records of the moves into it. It now retains its own values for those first.

**Test.** `a_moved_value_gets_its_new_name_though_the_survivor_has_yet_to_catch_up_on_its_old_one`.

**Cost.** One lookup for each such record.
