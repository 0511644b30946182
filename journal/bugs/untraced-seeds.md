# Seeds that fail, with no cause found (open)

Each fails on `7721a58d`, and the first two on `39c30a9c` too.

| Seed | How it shows |
|---|---|
| 99048 | `unannounced loss`. n1 is cut off, n0 and n2 are destroyed, and `recover` keeps n1's copies, with crashes meanwhile. A key then has a value that was replaced before the cut |
| 70868 | n0's index loses keys, and one range is still unavailable 90 s after the last fault |
| 62165 | `DEGRADED` after four of five nodes were drained. It looks like [the range that stays short](short-range-among-drained-nodes.md) |
