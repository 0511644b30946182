# One client's gets all waited for one thread of each node

**Found by** the benchmarks, before any release: 119,000 gets of 8 KiB a second, where release 0.6.0 took 142,000.

**Cause.** A shared connection took calls until 2 MiB were open, and a get counted as 4 KiB. So up to 512 gets went on one connection, which a node serves on one thread.

**Fix.** A call with no body counts as 32 KiB. The plain build is still an eighth slower than 0.6.0. See [the figures](../small-saves.md#the-slower-gets-and-edits).

**Test.** `many_gets_spread_over_connections_while_as_many_small_puts_share_one`.
