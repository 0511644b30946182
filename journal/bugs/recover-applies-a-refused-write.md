# `recover` applied a put that had been refused, and didn't say so

**Found by** seed 99048 on `a7e1cbdf`, as `unannounced loss`. The first reading, that the key had gone back to a value from before the cut, was wrong.

**How it shows.** n1 leads, and is cut off from n0 and n2. A node that has just joined still reaches it, and forwards a put, which n1 logs. The others elect a leader, so the attempt is void, and
its client gets 429. n0 and n2 are lost. `recover` keeps n1's copy and applies its whole log, and the key has the refused value. Release 0.4.0 does the same.

**Cause.** n1's disk would be the same if the put had reached the others, committed under the next leader, and been acknowledged. So no choice is right for both histories.

| Option | Verdict |
|---|---|
| Apply only what is known to have committed | A follower often doesn't know that of a range's last acknowledged write, which would be lost |
| Name the keys in the answer to the forcing | A crash loses that answer, and the next try has no log to go by. This seed has two such crashes |
| **The preview names the key of every write that any survivor has logged and not applied** | It comes before any change, needs no new format, and goes by keys and not by ranges. So it also covers whatever [a merge passes over](merge-passes-over-other-logs.md). Chosen |

**Tests.** `the_preview_names_a_key_whose_put_only_a_deposed_leader_has_logged`. The simulator now lets a refused write show after a recovery, but only in a key that a preview has named.

The preview at first named a batch's staged values by their hidden keys: `the_preview_of_recover_names_a_staged_value_by_its_key`.
