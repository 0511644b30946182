# Checks of the fixes in 0.8.0

All ran on unoptimised builds, on a busy machine. **None ran on the release's last commit.**

| Check | Commit | Result |
|---|---|---|
| 5,200 seeds from 20000000 | `c9ee9c01` | [One failed](bugs/tied-clocks-leave-a-retirement-unconfirmed.md), with no loss |
| 5,200 seeds from 20100000 | `3f778ceb` | None failed |
| A soak of 22 minutes with drives, seed 770011 | `7ae53369` | Passed, with 405,002 requests |
| 88 of the 90 cases from the round's opening checks, without their controls | The same; those of TypeScript a few commits later | All passed |

Left out were `backup-during-upgrade-cannot-be-restored`, which starts from 0.6.0, and `small-values-never-leave-the-flash`, [whose values stay there](bugs/small-values-never-leave-the-flash.md).

## What the fixes had made worse

Someone other than their authors tried each group of fixes on real nodes. That found about ten things which had worked before, and the seeds found two more. All are fixed, but for a 503 in place of a 429. Those repairs have had no such check.
Most came of a rule that was right for its case and too wide: any answer that had begun counted as a long transfer, any slow read as a stall, and any logged stamp as committed.

## Leads

- Beyond their first seeds, these stories fail now and then: `the_backlog_of_a_cut_is_soon_gone` (seed 8, 203 ms for 200, since leaders refuse puts sooner), `no_write_is_begun_for_a_caller_that_has_left…` (6),
  `no_write_waits_for_a_learner_on_a_slow_node` (10), `…gains_only_a_fifth…` (8), `of_two_voters_one_is_elected…` (47) and `…evenly_saturated_names_nobody`. None was traced.
- `verify` did not end in 100 s beside twelve readers of 15 MiB values, on disks of 10 MiB/s.
- Once a node hung just after "the node is running", and ignored SIGTERM.
- A replaced drive stayed `DEGRADED` for 60 to 130 s after a backup. Deletes got 429 for 30 s after two drives had returned.
- A full XFS with reflinks counted as stalled, and puts got 504.
- A purge took over 200 s under faults. Restoring 10,000 versions of a key is slow, and `restore --overwrite` sends large values again.
- A bucket that is deleted during a backup in parts comes back with its restore.
- Any access key sees other keys' ids in `/metrics`.
- With long attributes, the TypeScript client doesn't find a version under an earlier ETag.
- During an upgrade, a node of 0.7.0 gives an error for the retry of a tagging that changed nothing.
- No record has checked the promises of `history.every`, among others.
