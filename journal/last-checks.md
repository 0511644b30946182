# The last checks of 0.7.0

The machine's load was four to twelve times its cores throughout, and these checks had six of them. The commits below are in order: `dfaa8a9a`, `d669d53a`, `7b4e4217`, `a3bdc9ca`. **None is the release's last.**

| Check | Commit | Result |
|---|---|---|
| 11,850 new seeds from 9000000, of the 50,000 that were planned | `dfaa8a9a` (4,950), `7b4e4217` (2,325), `a3bdc9ca` (4,575) | Five failed |
| A soak of an hour, with drives | `dfaa8a9a`, `d669d53a` | **None lasted an hour.** The longest failed after 44 minutes |
| The round's 363 cases that need no earlier release, but for `viral-document-fills-three-links` | `dfaa8a9a`, then `d669d53a` | Of the 355 on the first, 330 passed, and 6 more when run again. Of 7 that judge latency, 4 passed. None lost data, but the two that must |
| 354 controls. Not those of the 8 that judge latency, nor of `listing-behind-deleted-keys-never-answers` | `dfaa8a9a` | 336 passed |
| The four that need 0.1.0, 0.2.0 or the last release, with their controls | `dfaa8a9a` | All passed |

## Seeds

A seed took about 2.5 core-seconds there, even when fully optimised with assertions, and the profile is flat. So 50,000 need some 35 core-hours. A run of two sites was allowed 15 minutes or more, and none hung.

| Seed | Check | Outcome |
|---|---|---|
| 9001924 | `not verified` | [Fixed in 0.8.0](bugs/node-s-room-is-spent-twice-as-it-begins-to-lag.md) |
| 9002461 | `not verified` | [Fixed in 0.8.0, within one range](bugs/full-node-cannot-catch-up-on-moves.md) |
| 9006051 | `no room` | Open. An empty node with a drive was being filled from a full cluster, and had no room for a checkpoint after 3 s. Not traced further |
| 9006208 | `expired late` | [Open](bugs/two-clocks-date-a-value-ahead.md). A leader that had just started knew only its own clock and a fast one, and took the later |
| 9007454 | `false claim` | [The check was wrong](bugs/claim-check-missed-a-scan-s-hold.md). The reply was made before the drive went, and a scan held it up |

The first two are of `dfaa8a9a`, the next two of `7b4e4217`, and the last of `a3bdc9ca`. None lost data.

## Soaks

All had drives, TLS and wrong clocks. No record had a wrong value.

| Commit, seed | Lasted | How it ended |
|---|---|---|
| `dfaa8a9a`, 9001 | 15 minutes | One scan was answered after 10.8 s, just after all nodes had been killed. Its node was silent to a peer meanwhile, with no fault, and a round took 200 s in place of 60. We put it down to the machine |
| `d669d53a`, 9002 | 15 minutes | The tool was wrong. A second namesake got the first one's folder, and `init` rightly refused to erase its drives. Fixed, at the second try |
| The same | 5 minutes | No scan of 135 ranges succeeded for 90 s. It had two cores, at a load of 265, just as the machine ran out of memory. Nodes kept counting each other as down. Started again on six cores, those folders served that scan in 0.6 s, and passed `verify` |
| The same | 44 minutes | **Open.** Two scans of changes got 410 for points that were a second old, just as a node came back on an old disk. The check knows no cause for that, and it was not traced |

## Records and the model

Someone who wrote none of the code extended these to drives, our clients and tokens. None found lost data or a wrong value.

| Commit | Passed | The failures |
|---|---|---|
| `dfaa8a9a` | 18 of 21 | Two were the checker's. In the third a `vouch` timed out, probably by the checker's own limit, and one answer took 10.8 s |
| `f5a2d43c` | 7 of 8 | [Stand-ins came too late](arrival-of-stand-ins.md#the-pace-cost-a-promise), seed 9303. Fixed |
| `3670c7c1`, the record of features | 1 of 2 | **Open,** seed 372779. `status` twice said healthy while it showed a dead node with two or three replicas, and a wait of 2 s took 17.7 s. The record was not kept |

Seed 9303 passed on `3670c7c1`, but drew other faults, so that doesn't show its fix.

On the same commit and quiet cores, three of the cases below that had failed kept their promises, in one run each: `second-failure-stops-ranges`, `folder-moves-at-once-memory` and `emptying-versioned-bucket-stops-cluster`.

## Cases

| Why it failed | Cases |
|---|---|
| They [have no fix](limits.md) | `old-disk-with-old-witness`, `recover-on-forgotten-folder` |
| The runner's temporary folder was closed to other users | `backup-folder-with-hidden-files`, which then passed |
| The machine was too busy. They passed when run again | `batch-deletes-memory`, `dead-node-ends-deltas`, `full-node-drops-renamed-values`, `second-disk-of-one-host-stays-empty`, and at the third try `standby-skips-key-that-expires-meanwhile` |
| Their set-up ran out of time, in the control too where that was run. No second run ended | `catch-up-after-moves-memory`, `deletion-denies-its-steps`, `receipts-keep-follower-behind`, `listing-behind-deleted-keys-never-answers` |
| Saves were slow or failed, at a load of 200 to 400. They need two quiet cores each, so this shows nothing either way | `second-failure-stops-ranges`, `import-starves-other-saves`, `lost-zone-fills-the-others` |
| **Twice, the second time at a load of about 100.** Not shown to be the machine | `folder-moves-at-once-memory`: 2 of 64 batches got 504, at 353 MiB. `emptying-versioned-bucket-stops-cluster`: 3 of another tenant's 146 puts got 429, and the slowest took 5.1 s. Its control failed too, at 3.2 s |

These are outdated by a documented change:

| Case | The change | What stands for it |
|---|---|---|
| `drill-doubles-versions` | `--overwrite` needs `--yes` | A copy passed. `a_drill_leaves_no_version_twice…` |
| `expiry-after-recover-takes-last-copies`, `restore-after-recover-takes-last-copies` | A target diverges as a whole | `last_copies_outlast_an_expiry_and_a_restore_at_a_recovered_source` |
| `mirror-ends-versioning-over-conflicts` | A copy refuses writes | `a_diverged_target_keeps_its_versioning_and_its_versions…` |
| `version-destroyed-at-both-sites-stops-key`, and the control of `mirror-keeps-destroyed-versions` | The same | `a_version_that_is_destroyed_at_the_source_goes_at_the_target` |
| `mirror-outage-drops-keys-of-longer-rule` | A copy expires nothing | `a_target_erases_nothing_by_a_rule_that_its_source_has_lengthened_meanwhile` |
| `old-mirror-sets-rule-after-promote` | Rules go by another request | A copy passed. `a_rule_that_was_held_up_does_not_reach…` |
| `reverse-mirror-removes-own-rules` | An owner's key copies rules | `the_first_site_keeps_its_rules_after_a_switch…` |
| One row of `known-rows-of-copies` | Changes alone need `--standby` | `a_standby_loses_the_restored_null_version_beneath_a_drill_s…` |
| `prefix-delete-step-not-one-point` | A step has 500 keys beside other clients, so one request may not end it | `a_step_deletes_the_keys_that_entered_the_log…`. A copy was cut short by a saturated disk |
| `held-retry-of-boto3-applies-twice` | boto3's default is no longer five attempts | A copy passed |

The failed controls are of those cases, but for three. Two are races of their own set-up: `given-up-range-hidden-by-later-route` found that a recovered range already had a second member, and
`replaced-node-ends-its-successor` seems to be the race of [0.6.0's](#the-last-checks-of-060). The third is in the table.

Seven cases need a node or a command of 0.4.0, and are retired. With 0.6.0 in its place they pass, and so do their controls. One needed `--standby`, as the changelog says.
A new one restored tags and a policy, and wrote tags and text, through old and new nodes during an upgrade. Each was refused, or held.

## Checks that had become weaker

| Check | Now |
|---|---|
| A leader commits nothing that its disk lacks | That holds again for every path but [one](unsynced-commits.md), which asserts that the others' majority has the entry |
| `false claim` | The node only says which drives a range's records point to. The simulator knows which are mounted |
| A disaster's unreadable keys | Only those that a stand-in lacked at the loss may be deleted, and none that was stored since. It still asks the node what it lacked |
| The attribute `sum` | Every put and save is held to the one that it was sent with |
| A client's connections | At most four shared ones, and four plain ones. A ninth only if there was a probe |
| Nodes that keep pausing | One pause can't make a node more patient, or the next failover would miss its 300 ms. A second story shows that the elections of the first two pauses cost a save at most that |
| A trustee and late splits | The old story relied on luck: a commit in one range says nothing of a range that the crashed node has yet to learn of. A second has late splits, and commits in each |
| A slow clock | The slow node leads in every round, from the put to the expiry |
| A returning node | Its story passed without the rule, as a range calls a follower gaining at 1.25 times the writes. A second has the disks 82% busy: no put was late in four seeds, and 20 without the rule. At 84%, one seed in three was late with the rule too |

| Planted bug | Caught by |
|---|---|
| `broken-call-counts-as-unsent` | Seed 10. A retry's receipt had hidden it, so the front ends now check that no call is begun twice |
| `patched-put-keeps-attributes` | Seed 1 |
| `patch-a-put-onto-any-base` | **No seed,** in 16 core-minutes. It needs a later value of the base's very size. `a_save_as_edits_is_not_applied_to_a_later_value_of_its_base_s_size` catches it |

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

- Of 0.7.0: seed 9006051, [above](#the-last-checks-of-070).
- Once `recover` refused the code of its own preview, 5 s after a node's start.
- By reading: a point that is cut short also weakens a mirror's check for a rollback of some of its source's ranges. And `recover` of only the source's system range lets a mirror replace the target's last good rules and policies.
- With a full target and 100 KB of changed settings, the removals of moved names were not staged within 6 s, in two runs of three.
- No test converts a mirror or a standby of 0.6.0 that has data of its own.
- `rclone serve s3` can't be imported. It seems to answer a request for tags with the object.
- Once, on a busy machine, both tests of an upgrade got 504s in the same second, in separate clusters, while nodes of 0.6.0 were stopping. A stall of the machine's disk would fit.
- Sites that had switched under 0.5.0 were upgraded three times, and each run failed in its own way. Once the target lacked a current value after a `--once`, whose exit was not checked. The log was lost, and it didn't recur.
- A fuzzer of histories with restores left eight keys without a version at a mirror's target.
- In some simulated runs a scan got `Unavailable` 40 s after a leader had stopped beside stalled followers. `scans_work_again_after_a_leader_has_stopped_beside_stalled_followers` tries that, and passes 24 seeds.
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
