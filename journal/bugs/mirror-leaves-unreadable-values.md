# A mirror never mends values that its target has lost

**Found by** the round's second check of the operator's tools.

**How it showed.** A target of one node lost its drive. `status` advised to put those keys again, which a copy refuses. `--once` and `--once --overwrite --yes` sent nothing, and exited 0, with a lag of 0.1 s.
`--switch` then made that site the one in use, with 37 of 100 values unreadable, and locked the site that had them.

**Cause.** A round checks the target's stamps, eras and pieces (`check_target` and `check_pieces`, in `copy/src/rounds.rs`). A value that no replica can read changes none of those, and `differences` compares only rows.

**Fix.** If the target's status allows for unreadable values, `--once` and `--switch` have it read every row of the prefix. They name those that it can't, and fail, a switch before it locks the source.
The first attempt went by the status's count of unreadable values. That takes two rounds of repair, and was still zero just after a drive's replacement.

**Test.** `no_mirror_calls_a_target_caught_up_or_switches_to_it_while_it_has_unreadable_values`, seen to fail.

**Second fix.** The mirror sends such values again. After a whole pass, a part's worker has the target read its next rows for a second, and stages each broken one whole, from that pass's cut (`copy/src/unreadable.rs`).
A running mirror begins that when the target's status counts more unreadable values, and `--once` and `--switch` when they have found one. `--promote` warns if the status allows for any. `import` has a node read each row that it would keep.

A mark in the plan that makes a comparison doubt every row was the first idea. It would have sealed nothing until the whole prefix had been read.

**Cost.** The lag is about 1 s longer until the prefix has been read. A running mirror asks the target for its status every 10 s.

**Tests.** `a_mirror_sends_the_values_and_versions_again_that_its_target_has_lost`, `a_running_mirror_sends_them_unasked` and `a_later_import_copies_the_values_again_that_the_cluster_has_lost`. In the first test above, the source has now lost the values too.
