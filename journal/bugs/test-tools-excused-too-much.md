# Several checks excused more than the manual does, and some tests passed without running

Found by reading the checks after 0.7.0. No seed or run had shown them, since a check that is too weak never fails.

| Check | It excused | Now |
|---|---|---|
| Tokens, in `oncekv-faults` | "The token has expired", for good after any wrong clock. A client that got no token went on without | Only while a clock is wrong, or once the end that a wrong clock gave the token has come. A client asks until it has one, and any answer but 429 or 503 is wrong |
| `point gone` | Every 410 after any purge or recovery | Only for a point from before the purge's step or the recovery's end, or one whose keys have since merged into a later era |
| Waits for a change | Every answer | No error but 429 or 503. At the end, a wait since a point from before a change must tell of it |
| `unannounced loss` | Both names of each moved value that `recover` named or saved | Only the name that it was given. Outside the lost ranges, that must have been free |
| `not healthy` | Anything, if some node refused puts: the run then deleted all keys | The nodes that have room must first lack nothing |
| The S3 clients | CI left out rclone, restic, s5cmd, DuckDB and the SDK for JavaScript | It installs and runs them. They passed, and take about 15 s for each cluster |
| Three tests that need root | They returned at once for other users, and passed | They are named `as_root_…`, and count as ignored unless they run |
| The planted `purge-follows-only-the-last-move` | It no longer compiled, which its test can't tell | Mended |

**Cost.** CI needs `micromamba`, since Debian has no s5cmd.
