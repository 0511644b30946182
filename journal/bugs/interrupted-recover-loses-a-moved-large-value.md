# An interrupted `recover` loses a moved large value

**Found by** the round's last check of the operator's tools.

**How it showed.** A stopped node missed the move of a value of 17 MiB, and the new name's other two disks were lost. `recover` got Ctrl-C while it forced that name's range, and was run again at once. It gave the value its new name, and then said that it had lost pieces. With no interruption, or with a value of 0.5 MiB, the value came back whole.

**Cause.** The node finishes forcing the range, so both names are found to lack the manifest, and the collector deletes the pieces about 10 s later. Only the command names the retained manifest, and a second run first waits 65 s. [An undone rule](undone-rule-loses-a-moved-large-value.md) has the same effect.

**Fix.** [No collector takes the pieces of a value that `recover` may yet name](recover-loses-a-moved-large-value.md).

**Tests.** `recover_saves_moved_values_whose_names_are_taken_and_no_purge_takes_their_pieces_first`.
