# The last checks of 0.6.0

They count only on the last change to the product, so all of these must run again.

| Check | Commit | Result |
|---|---|---|
| An hour's soak, with TLS and wrong clocks, seed 7001 | `b6dc3840` | It passed: 1,023,949 requests and 339 faults |
| The record of plain requests under faults, eight seeds | `b6dc3840` | All passed |
| The record of features, 14 runs | `b6dc3840` | Twelve passed. In one, a wait of 2 s took 17.8 s. In the other, the checker missed its own planted error, which nobody has traced |
| An upgrade from `c0746829` with versions, rules, backups and a mirror, ten seeds | `b6dc3840` | No client got a wrong answer, and the source lost nothing. Only three passed whole; most others failed at the standby or the mirror |
| 16,000 new seeds, from 2100000 | `b1958a91` | 37 failed: see below |
| 4,000 new seeds, from 2200000 | `3dc83210` | 14 failed |

| Seeds | Check | Outcome |
|---|---|---|
| 40 of them | `wrong stamp` | The fix for dates after `recover` had caused it. Fixed |
| 2103007 | `point gone` | Fixed |
| 2101535 | `point gone` | A cause that the manual lists, and the check lacked |
| 2112218 | `point gone` | [Fixed](bugs/frozen-range-of-format-4-ends-a-point.md) |
| 2107982, 2109087 | `not verified` | A full node's catch-up of kept versions. Fixed |
| 2100725 | `expired early` | [Open](bugs/late-commit-shortens-a-versions-life.md) |
| 2107341 | `no progress` | With 2203502, [a limit of format 5](bugs/lasting-check-lacked-a-limit-of-format-5.md) that the check lacked |
| 2106777 | `not healthy` | [The check was wrong](bugs/check-asked-health-of-disks-full-of-versions.md) |
| 2111712 | `pieces kept` | [Fixed](bugs/kill-as-format-6-begins-passes-for-an-old-disk.md) |
| 2115938 | `long turn` | [Fixed](bugs/feed-searches-histories-in-one-turn.md) |
