# `recover` dropped moved values that a survivor had

**Found by** the round's opening check of the operator's tools, which showed four known exceptions on the real programs.

**How it showed.** After the loss of two disks, a moved document had neither name. It had been saved just before the move, and its old name's range needed no recovery. Or its names were
taken. Or a leader with a fast clock had stamped an earlier write of the new name, which passed for the move's arrival, and then no key was named either.

**Cause.** A node gave names only inside the step that founded a range, so only in lost ranges, and chose them from its own replicas' stamps. What got no name was freed as if deleted.

**Fix.** [A value stays until it has a name or a file](../strays.md). Only a version shows that a move has arrived. `recover` puts the value under a free name by an ordinary conditional put.

**Cost.** A value that was moved and then saved is retained for a second or two more often. A value that was deleted under its new name just before the loss may come back, and is reported.

**Tests.** In `batches/missed.rs`: `…_in_a_range_that_needs_no_recovery`, `…_is_saved_if_its_old_name_is_taken`, the two about clocks, and `a_value_whose_names_are_both_taken_…`.
`--missed-moves` no longer excuses a loss for a name that is taken.
