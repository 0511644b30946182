# The last checks of 0.6.0

They were meant to run on the last change to the product. Each set of fixes brought new finds, so only the CI did. The commits below are in order: `3cdf9a2b`, `1773d9fe`, `ab7276d6`, `3bc06c6e`, `ace4b6b2`, `d4b4449b`, `ff3fd072`.
The machine's load was three to four times its cores throughout.

| Check | Commit | Result |
|---|---|---|
| All 352 cases of the round | `3cdf9a2b` | 344 passed. Two [have no fix](limits.md). One met a stale file of `faketime`'s. Five needed copies |
| Copies of nine cases | `1773d9fe` | All passed. Six give a mirror an owner's key, two follow a changed procedure, and one asks boto3 for the five attempts that used to be its default |
| All controls | `1773d9fe` | 350 passed: see below |
| 180 cases of 0.5.0's bugs, with those copies | `d4b4449b` | 179 passed. In `emptying-versioned-bucket-stops-cluster`, another tenant's slowest put took 3.7 s, against 2.6 s in the run that passed |
| The two records under faults, with `known=0`, 28 runs | Mostly `3bc06c6e`, `ace4b6b2` and `d4b4449b` | None lost data or gave a wrong answer. 24 passed. Two failed by the script's own short wait for expiry. In two the checker missed a planted error, which in one left the record legal |
| A soak of 16 minutes, with TLS and wrong clocks, seed 7004 | `d4b4449b` | It passed: 222,907 requests and 77 faults. The last one of an hour is below |
| An upgrade from `c0746829` with versions, rules, backups and a mirror | `3cdf9a2b` | Eight of ten runs passed |
| The same | `ace4b6b2`, `d4b4449b` | None of four passed unchanged. Three ended in [conflicts after a purge](bugs/destroyed-version-outlives-its-tombstone.md). The fourth is below |
| 34,000 new seeds, in runs from 3000000, 3100000 and so on | `3cdf9a2b` (17,000), `ab7276d6` (9,000), `ace4b6b2` (7,000), `d4b4449b` (1,000) | Eleven failed |
| 9,000 new seeds from 3400000, and 760 forced recoveries from 3500000 | `ff3fd072` | Two failed |
| `plant` | `0939f593` | It caught two bugs, and gave up on two as the machine was too busy. The other 66 were not tried |

The second record's checker was wrong in one point: it rejected an `ETag` that a version had had between two returns, which the manual allows. Some runs used a copy that knows that.

Two controls failed. In `power-cut-waits-for-one-machine`, two of 2,800 requests failed, beside 429s. That was not traced. `replaced-node-ends-its-successor` starts the old node half a second after its successor,
which may not be on record by then, and exits as the manual says. That happened in 3 of 12 more runs, and in 6 of 12 on 0.5.0. Each time the value stayed, and the cluster became healthy.

| Seeds | Check | Outcome |
|---|---|---|
| 3003209, 3007597 | `no progress` | [A limit of format 5](bugs/lasting-check-lacked-a-limit-of-format-5.md) that the check lacked |
| 3014623 | `point gone` | [Fixed](bugs/frozen-range-of-format-4-ends-a-point.md) |
| 3015126 | `not healthy` | [The check was wrong](bugs/check-asked-health-of-disks-full-of-versions.md) |
| 3103857 | `not refilled` | [Open](bugs/restarted-node-s-room-is-spent-twice.md) |
| 3105655 | `unprovoked exit` | [Fixed](bugs/copy-settles-with-too-low-a-number.md) |
| 3105856 | `long turn` | [The check was wrong](bugs/long-turn-check-missed-a-second-look-up.md) |
| 3107040 | `no progress` | [The simulated host was wrong](bugs/simulated-hosts-missed-a-moved-peer.md) |
| 3108038 | `not healthy` | [Open](bugs/caught-up-node-has-yet-to-store-its-epoch.md) |
| 3108288, 3202271 | `never quiet` | [Open](bugs/calendars-never-rest.md) |
| 3408010 | `never quiet` | Small checkpoints, as in those two. Not traced |
| 3400515 | `second recovery` | Open. A node was killed while a range was being forced on it. Two seconds later the status was only `Degraded`, so the next preview found nothing to do. A later one called the range empty, though forcing it did fetch that node's rows. Why the status missed it was not traced |

## Leads that nobody has traced

- Sites that had switched under 0.5.0 were upgraded three times, and each run failed in its own way. Once the target lacked a current value after a `--once`, whose exit was not checked. The log was lost, and it didn't recur.
- A fuzzer of histories with restores left eight keys without a version at a mirror's target.
- In some simulated runs a scan got `Unavailable` 40 s after a leader had stopped beside stalled followers.
- Once, on three busy cores, a get beside the largest batches of `limit_pairs.rs` got something other than its 404.

## Earlier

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
| 2100725 | `expired early` | [Narrowed](bugs/late-commit-shortens-a-versions-life.md) |
| 2107341 | `no progress` | With 2203502, [a limit of format 5](bugs/lasting-check-lacked-a-limit-of-format-5.md) that the check lacked |
| 2106777 | `not healthy` | [The check was wrong](bugs/check-asked-health-of-disks-full-of-versions.md) |
| 2111712 | `pieces kept` | [Fixed](bugs/kill-as-format-6-begins-passes-for-an-old-disk.md) |
| 2115938 | `long turn` | [Fixed](bugs/feed-searches-histories-in-one-turn.md) |
