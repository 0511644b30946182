# A mirror never mends values that its target has lost

**Found by** the round's second check of the operator's tools.

**How it showed.** A target of one node lost its drive. `status` advised to put those keys again, which a copy refuses. `--once` and `--once --overwrite --yes` sent nothing, and exited 0, with a lag of 0.1 s.
`--switch` then made that site the one in use, with 37 of 100 values unreadable, and locked the site that had them.

**Cause.** A round checks the target's stamps, eras and pieces (`check_target` and `check_pieces`, in `copy/src/rounds.rs`). A value that no replica can read changes none of those, and `differences` compares only rows.

**Fix.** If the target's status allows for unreadable values, `--once` and `--switch` have it read every row of the prefix. They name those that it can't, and fail, a switch before it locks the source.
The first attempt went by the status's count of unreadable values. That takes two rounds of repair, and was still zero just after a drive's replacement.

**Test.** `no_mirror_calls_a_target_caught_up_or_switches_to_it_while_it_has_unreadable_values`, seen to fail. It also follows the message's steps.

**Open.** The mirror doesn't send such values again by itself, and neither a running mirror nor `--promote` tells of them. A comparison that doubts every row needs a mark in the plan.
