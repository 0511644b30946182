# Planted bugs, changed tests and earlier cases, before 0.8.0

All of this ran on four busy cores, on builds from the middle of the work on 0.8.0.

## Planted bugs

**The problem.** Each of the 92 needs a build of its own, so the table had never been run whole.

**What we did.** A throwaway script copied the body of each function that a bug changes, planted the bug in the copy, and chose between the two by a variable of the environment. One build then had all 92.
Seeds were tried for 45 s, which was about 30 of them, then the stories of the bug's subject, and then more seeds for up to 250 s. Whatever failed was run again without the bug.

| Caught by | Bugs |
|---|---|
| A seed | 67 |
| A story or a unit test, before any seed | 14 |
| Nothing, in that time | 11 |

Seeds caught those eleven [before 0.4.0](simulator.md#planted-bugs), some only after hundreds. Each now has a test that was seen to fail with it. The new stories pass on 32 seeds or more without it.

| Bug | New test | Earlier test that fails too |
|---|---|---|
| `checkpoint-forgets-annex` | `a_batch_that_is_being_written_during_a_checkpoint_is_found` | |
| `flush-past-a-guard` | `a_put_whose_guard_has_ended_does_not_follow_a_flush_of_its_key` | |
| `merge-by-the-clock` | `a_merge_keeps_the_later_value_though_it_was_given_an_earlier_date` | `a_merge_joins_the_edits_of_one_copy_to_the_blob_of_another`, by its list of setbacks |
| `overlook-small-leaps` | | `small_leaps_add_up_unless_they_are_only_drift` |
| `take-a-change-from-before-a-pause` | | `an_absence_shows_on_its_own_clock_or_on_a_peers` |
| `trust-a-sole-voter` | `it_waits_for_them_after_a_reboot_too_when_no_witness_shows_that_it_is_old` | `one_recovery_is_enough_though_the_power_is_cut_just_after_each_range` |
| `trust-a-torn-batch` | `a_last_batch_with_a_whole_header_and_a_torn_blob_is_dropped` | |
| `trust-open-handles` | `open_files_that_are_deleted_on_every_node_at_once_are_soon_put_back` | `no_damage_outlasts_a_verify_that_passes` |
| `verify-cached-index` | `verify_finds_the_damage_to_an_index_that_its_caches_hide` | `verify_finds_the_damage_on_a_node_with_no_replica` |
| `verify-only-values` | `no_write_depends_on_the_journal_once_verify_has_passed` | Both of the two above |
| `verify-without-checkpoint` | The same | `no_damage_outlasts_a_verify_that_passes` |

**Stories that no longer test their rule.** Those of `sole_voters.rs` all passed with `trust-a-sole-voter`. In the one that we traced, the witness shows that the disk is old, so the new one reboots first.
`a_merge_keeps_the_later_value_though_the_clocks_went_back` passes with `merge-by-the-clock`, probably since a key's dates no longer go back with the clocks. The new one gives its put an earlier date.

**The seeds are weaker at `verify` and handles, though the stories catch all four.** Before 0.4.0 the first failing seeds were 27, 27, 38 and 75. Of seeds 0 to 359, seed 170 catches `verify-only-values`, and none catches the other three.
The fault that is meant for them, damage to each node in turn, runs to its end in only 11 to 14 of those seeds. It then has to draw the right one of nine kinds of damage, and harm the same data on most replicas.
Earlier builds needed [up to 991 seeds](unseen-damage.md#what-the-simulator-catches), so the low numbers were partly luck. Not tried: to assert after each `verify` that passes that the disk has no hidden damage left, which would need only one damaged node.

## Tests that were changed without review

| Change | Verdict |
|---|---|
| The stand-ins' placement test | Stricter: three votes within 8 s, where it allowed 20 |
| A narrower disaster run, and twelve scenarios only with drives | Both had been undone before 0.7.0 |
| Refills may write 150%, not 120% | That is the goal. They write 131%, so the test would miss a rise of a seventh |
| The room story deletes five keys | Sound. They go after its checks, so that the cluster can end healthy |
| `counts.py` leaves out `Samples::top` | Sound, as that goes by the clock. Its cost for each request, the sampling, still counts |
| `short_stalls_move_hardly_any_replica` allows four moves, not two | Sound, but close to its noise. The same cluster makes six moves with no stall, and three with them. In 18 pairs of runs there were 34 moves without stalls and 29 with, and 0 to 7 in a run |

## Earlier cases

Of 299 cases of earlier bugs, 297 passed. Left out were those that need an old release or one of our clients, and those that judge memory or speed.
`held-retry-of-boto3-applies-twice` is [outdated](last-checks.md#cases). `restarts-then-silent-death-fail-saves` never gets through its set-up, as on 0.7.0: the range gets another leader as its followers restart. Why was not traced.
