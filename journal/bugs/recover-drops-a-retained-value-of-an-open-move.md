# `recover` leaves a moved value with no name, though the survivor had retained it

**Open.** Found by `--missed-moves`: seed 8880 at 131ef22c fails with `lost move`. The other 447 such seeds below 20,000 pass.

**How it shows.** A document is moved three times within 0.4 s, across ranges. The survivor retains its value at each move, is killed and restarts, and the other two nodes are lost 20 ms later.
`recover` names the last two keys as `Torn`, and none of the four names has the value. [Recovery](../../docs/recovery.md) says that it keeps one.

**Likely cause,** by reading alone. The last move's batch was still open on the survivor. `moves::has_arrived` counts an intent that is about to take the value as its arrival,
so `retained::plan_returns` gives nothing back. If the intent then ends without the value, nothing does.

**A fix to try.** While a range is forced, count such an intent only if its staged value is here and its batch will commit. Otherwise keep the retained value until the intent is resolved, and give it back then.

**Test.** It has no story yet. The seed changes with any change of schedules.
