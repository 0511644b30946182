# A verdict that means something

## The problem

On 120 machines at full load, about 390 of 1,811 ranges were "at risk" with no fault. Yet with a rebooted node beside a dead
one, status said "all accept writes" while keys got 503, and it said `healthy` while puts got 507.

## Causes

| Seen | Cause | Change |
|---|---|---|
| Degraded in any move | The learner counted as a replica that is behind | Only voters count |
| Degraded after each split or hand-over | A new leader has heard from nobody yet | For 3 s after a planned change, a range that was sound needs no new word |
| All of a node's ranges at risk for a moment | Its count of replicas trailed a split, which looked like a lost disk | That test applies only until the node has recovered from its start |
| At risk under load | "Caught up" meant within two heartbeats, 0.2 to 0.4 s, which is the test for a hand-over | For the status it means within 1.5 s |
| "All accept writes" with placement down | The node went by its routes, whose leaders were up but led nothing | It asks every node for what it leads, and runs the same census |
| `healthy` with 507s | Space was no part of the verdict | A full member, or a 507 in the last 4 s, is `degraded` |

Twelve nodes on 8 MiB/s disks took a first load from 160 writers. The release said `degraded` in 42 of 45 looks, and now none of
39 does. 120 nodes on one machine stayed `healthy` in 25 looks of 25, while 2 ranges became 582, with up to 68 moving.

**A wrong turn.** At first the 3 s covered every follower on a node that looked well. The simulator restarted a node on an old
disk just after an election, got `healthy`, killed another node, and no put succeeded. Now the node must have been well since
a second before the change began. `can-stop` takes no such word at all.

We also thought of keeping a split range's tally until both halves have reported. That tally can be a second old, so
`healthy` could come with too few keys. Instead a status that finds a range between leaders asks again, for up to 0.4 s.

## Estimates

The release divided what was lacking by the last 5 s of copying, also before the repair had begun: "1 h 20 min" for 89 MB.

| Going by | In the model, 40 nodes with ranges of 1 GiB |
|---|---|
| The fall in lacking bytes | 203 s with 76 left. Nothing falls until the first copies end |
| That or the bytes copied, whichever is more | 14 s with 53 left. The last copies come from a few leaders |
| That, scaled by how much copying has lately slowed | At worst 22 s with 55 left |
| **The second, or the longest queue of any leader at a sender's mean speed, whichever is more** | Within the test's limits |

The test allows twice the true time, or half of it, and 10 s.

## The page's plots

A page that samples `/metrics` itself sees one node of 120, and starts blank. So each node reports its last 4 s of answers,
and placement keeps ten minutes of their sums. Counters would have needed a time with each, or the rates would beat against the reports.
