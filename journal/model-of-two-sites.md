# A model of two sites

**The problem.** Backups, restores and mirrors were tested one feature at a time. Some forty scripts broke their promises in release 0.5.0, most where two features meet. The simulator doesn't run the `backup` crate.

**The choice.** `crates/cli/tests/sites` runs the real commands. It doesn't predict each outcome, as that would copy the product's logic, and an interrupted command has many right ones.
It reads the target after each step, and checks that a copy equals its source, row for row.
Rules have times of days, and it compares the lives that they give. Real expiry would have made each verdict a race.

**What it has caught.** Release 0.5.0 failed 22 of the first 24 seeds. While a target took writes and applied its own rules, the model had to record who wrote each version and rule. It made nine excuses, and one fresh seed in sixty still failed.
All of that went when [copies were locked](restore-as-a-copy.md). Its first seeds in the new form found that a chain could delete a key among others, and then give it half of its history.
A seed of 90 steps takes about a minute, mostly in waits.

## What it excuses, and why

| Excused | Why |
|---|---|
| After an interruption, each key may have any source's history that it was offered since the last success | Keys are installed one by one. A promotion must still give one whole state |
| The times at which versions were replaced, but at a mirror's target or an orderly standby | A plain restore sets them anew |
| Among other keys, a restored rule of expiry may cover a value that a client has dated | It goes by dates there |
| Among other keys, a value replaces a suspended bucket's null marker, or with `--overwrite` its null version | So does a client's put (seed 112) |
| In two thirds of the seeds, a command may fail | Their operators draw any flags. It must still have lost nothing |
