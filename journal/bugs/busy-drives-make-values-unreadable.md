# Busy drives made intact values `unreadable`

**Found by** the round's opening check of storage. With 1,500 clients on three drives of 120 reads a second, 8 to 28% of gets had that answer.

**Cause.** A read that a busy drive turned away left the same gap as a damaged one, and a peer's "perhaps" was dropped.

**Fix.** Reading a value fails for the limit `disk` if the node's own copy is intact on a drive that is up, or if a peer with all its drives says "perhaps". That covers gets, scans, edits and the count of unreadable values.

**Test.** `a_get_that_finds_every_drive_busy_is_refused_for_that`.
