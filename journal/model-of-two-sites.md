# A model of two sites

**The problem.** Backups, restores and mirrors were tested one feature at a time. Some forty scripts broke their promises in release 0.5.0, most where two features meet. The simulator doesn't run the `backup` crate.

**The choice.** `crates/cli/tests/sites` runs the real commands. It doesn't predict each outcome, as that would copy the product's logic, and an interrupted command has many right ones.
It reads the target after each step, notes which kind of step brought each version and rule, and checks how the states before and after relate to the source.
Rules have times of days, and it compares the lives that they give. Real expiry would have made each verdict a race.

**What it catches.** Release 0.5.0 failed 22 of the first 24 seeds. In about 500 seeds on this release it found eight bugs that are now fixed, and two that are pinned as known issues.
A seed of 90 steps takes about a minute, mostly in waits, and some 6 s of CPU.

## What it excuses, and why

| Excused | Why |
|---|---|
| A rule that a client or the other kind of copy has set need not follow the source | The manual says that a rule set at the target stays. After exit 0 it must still give no copied value or version a shorter life, at a standby or a mirror's target |
| A removed rule may come back, unless a restore had brought it. A rule that was changed and changed back, or that differed at a switch, may follow or stay | The manual promises neither |
| A key may have a value twice, under two ids | A value from before any rule is restored as a new version |
| `--overwrite` need not delete a key whose marker the cluster has already | A full backup deletes nothing, and a version that is there isn't written again |
| A lone full backup destroys nothing | It can only be the noted backup itself |
| A version that a site got before it took over need not go later | It is then like one that was written there |
| A command may fail after a lost answer | It says so, and must succeed when run again |
| After an orderly switch, a mirror may name a conflict, if the target has a mirrored version that the source's rules dropped and no client destroyed | A new rule had waited at the source, while that was the target. The version is a last copy (seed 2035) |
| A running mirror may drop a kept version that was the source's value meanwhile, under a rule of the target that doesn't keep all | It became the value again, and was then replaced. The model allows the same in two runs (seed 3101) |

It used to excuse the newest restored version beneath a client's value too, which was [a bug](bugs/standby-destroys-the-backups-current-value.md).

## Seeds that still fail

Of 150 long seeds, five failed before the fixes to standbys' ids. Of 550 fresh ones after those, twelve failed. Five of them are fixed, and four met one regression of the client behind a proxy. One was a large null version that a mirror gave another id (4015).
One is [pinned](bugs/mirror-names-a-restored-copy.md). The last (6203) was the model's fault. It counted the target's own rules as adopted after an `--overwrite` that had been refused before it began. Such a run must now change nothing of the target's own, and `a_rule_of_the_target_s_own_follows_the_source_s_only_after_an_overwrite_that_has_begun` pins the story.
Seed 4015 was the product's: a large value's put left out a null version's id. `a_null_version_that_was_brought_back_keeps_its_first_version_and_so_its_etag_in_s3` pins it.
