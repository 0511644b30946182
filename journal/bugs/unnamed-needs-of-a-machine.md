# Three kinds of machine ended a node, and it didn't say why

**Found by** a check of release 0.6.0 against what has gone wrong elsewhere.

| Machine | How it showed | Fix |
|---|---|---|
| A kernel or an emulator without `pwritev2` | "Function not implemented" | The check at the start makes one write such as the log's, and names the call |
| Logical sectors of 16 KiB | "Invalid argument" | The same write, which names the sectors |
| Pods with only IPv6 | The manifest listened on `0.0.0.0`, so no pod was reached | It listens on `[::]` |

Asking `statx` for the alignment would have needed Linux 6.1, and told nothing of the call. One real write covers both, and whatever else refuses such writes.

**Cost.** One synced block at each start.

**Tests.** `a_missing_system_call_and_sectors_that_are_too_large_are_named_but_a_full_disk_is_no_lack`, and the pods' test on a network with only IPv6.
