# `verify --prefix` passed a large value that was damaged on every node

**Found by** the round's opening check of the operator's tools.

**Cause.** A large value's pieces lie outside its prefix. The command only looked them up.

**Fix.** The audit returns where each value's pieces lie, and the command checks those spans too. A node of release 0.7.0 doesn't say, so it then checks all pieces.

**Cost.** One check for each large value.

**Test.** `verify_of_a_prefix_reads_the_pieces_of_its_large_values_and_no_others`.
