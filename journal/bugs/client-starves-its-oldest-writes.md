# The Rust client starved its oldest writes

**Found by** the round's opening check of overload. Saves failed after the client's timeout of 60 s, while later ones were stored.

**Cause.** Once its line to a node was 2 s long, the client sent the newest write first. That is right for callers that give up. But a fixed crowd replaces each write that ends with a newer one, so the oldest never came up, and kept the line long.

**Fix.** The newest goes first only while callers give up, and only if the oldest has waited at most twice as long as the last of them. So a few impatient callers starve no patient one either.

**Cost.** Where an open loop of patient callers outruns the cluster for long, all writes wait, where before the newest were prompt and the rest failed. In a surge of callers with deadlines of over 2 s, the order changes only at the first that gives up. Neither was timed.

**Test.** `no_write_of_a_patient_caller_starves` fails without the fix.
