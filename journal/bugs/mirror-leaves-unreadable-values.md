# A mirror never mends values that its target has lost

**Found by** the round's second check of the operator's tools.

**How it showed.** A target of one node lost its drive. `status` advised to put those keys again, which a copy refuses. `--once` and `--once --overwrite --yes` sent nothing, and exited 0, with a lag of 0.1 s.
`--switch` then made that site the one in use, with 37 of 100 values unreadable, and locked the site that had them.

**Cause.** A round checks the target's stamps, eras and pieces (`check_target` and `check_pieces`, in `copy/src/rounds.rs`). A value that no replica can read changes none of those, and `differences` compares only rows.

**Open.** `cases/mirror-leaves-unreadable-values.py` shows it.
