# `recover` gave a moved value its old name, and then made it a kept version

**Found by** the simulator, once `--missed-moves` drew history rules: one of 914 runs.

**How it showed.** The value had no name, and its old one was reported. It was still in that key's history.

**Cause.** The survivor had missed a split, so its replica of the old name's range was empty, and had no stamps. The value came back with the stamp zero, and the merge of histories put the move's delete marker above it.

**Fix.** Its stamp is no less than that of the key's newest kept version.

**Test.** `a_value_gets_its_old_name_back_under_a_history_rule_though_the_survivor_has_missed_a_split`, seen to fail.
