# `recover` left a moved value with no name, though the survivor had retained it

Found by `--missed-moves`: seed 8880 at 131ef22c failed with `lost move`. `recover` named both keys of a document's last move as `Torn`, and none of its names had the value.

**Cause.** The old name was the batch's home. The survivor had the commit there, and so retained the value. In the new name's range it had the intent, and lacked the resolution.
The other two had resolved it, so the home had erased its decision, and the survivor had that entry too.
`retained::plan_returns` took the intent for the value's arrival, and gave nothing back. After the recovery the intent's range asked the home, which had no decision and answered `Aborted`.

| Fix | Why not, or why |
|---|---|
| Keep a decision until all members have resolved its intents | One dead node would keep every decision |
| Commit the intent while its range is forced, since the record of the move proves the commit | It would keep the move's version. But forcing would need a way of its own to resolve a batch, also for merged copies and missing staged values |
| **An open intent is no arrival** | Chosen. The value is given back as for any missed move, and the intent stays. If that commits, it replaces the value under the new name |

If the value came back under its old name, and the intent then commits, both names have it. Both are reported.

The story `a_moved_value_gets_its_new_name_though_the_survivor_has_missed_only_the_resolution` fails without it.
`a_moved_value_has_only_its_new_name_if_its_intent_commits_after_the_recovery` covers the other ending.
