# `recover` loses a moved large value if it has undone a rule

**Found by** the round's last check of the operator's tools.

**How it showed.** While one of four nodes was stopped, a rule of expiry was set, and a value of 17 MiB was moved to another range. Two disks were lost, and the node returned. `recover` exited with 1, and said that the nodes keep the moved values. After the manual's steps 4 and 5, a second `recover` gave the value its new name, and then said that it had lost pieces. Both names had been free, and every piece had survived the loss. A value of 0.5 MiB came back whole.

**Cause.** A range that knows of an undone rule takes no put until `rule confirm`, and so refuses the one that names the value. The survivor retains only the manifest (`node/src/replicas/retained.rs`). The collector (`large/src/collect.rs`) asks just the record's holders, and deletes the pieces about 10 s after it finds that none has the manifest. `name_large` (`placement/src/strays.rs`) only races it.

That refused put is also tried for 10 s after each range. So a recovery of 16 ranges took minutes longer, and the ranges that came late stayed unavailable meanwhile.

**Fix.** [No collector takes the pieces of a value that `recover` may yet name](recover-loses-a-moved-large-value.md).

**Tests.** `recover_saves_moved_values_whose_names_are_taken_and_no_purge_takes_their_pieces_first`.
