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
| A standby may keep the newest restored version beneath a client's value | **This is a bug**, and pinned as one. At first the model excused all of that key's versions, which was too much |

## Seeds that still fail

About one long seed in twenty does. Of 108 in one run, three met a known issue. Two others ended in a needless failure of the command, with equal values, and were not traced:
a standby asked for the whole chain after a lost answer (2034), and a reverse mirror counted two conflicts after an orderly switch (2035).
