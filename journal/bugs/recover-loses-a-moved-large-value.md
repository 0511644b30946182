# `recover` loses a moved large value that a survivor has

**Found by** the round's checks of `recover`.

**How it showed.** A survivor had missed the move of a value of 17 MiB, and all its pieces were left. If both its names were taken, `recover` called it lost. If the command was interrupted, or the range took no writes until `rule confirm`, the next run gave it a name, and found its pieces gone.

**Cause.** A node retains only the manifest. The collector knew nothing of that, and deleted the pieces 10 s after no name had it. `recover` only raced it. And the command read a value through JSON, which could carry no pieces.

**Fix.** Before a collector or a purge deletes the pieces of a moved value, its node rules out a stray of those names. It asks the others only if one of the names' ranges has been recovered. A front end streams a stray to the command as it does a download, and the command checks its size and checksum.

**Rejected.** A keep-alive for each retained manifest. It needs writes, a purge ignores it, and it ends when the survivor restarts.

**Test.** `recover_saves_moved_values_whose_names_are_taken_and_no_purge_takes_their_pieces_first`.

**Cost.** In a range that has been recovered, each dead large value that was ever moved or copied costs a call to every node, and its pieces stay while a member is down. Before format 8 the race remains.
