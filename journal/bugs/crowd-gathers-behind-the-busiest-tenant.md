# A fixed crowd gathered behind the busiest of many tenants

**Found by** replaying `documents` with a folder, and so a tenant, for each user. `oncekv bench` has one prefix, and didn't show it. Release 0.6.0 has it too.

**Cause.** The busiest of 100 tenants had a tenth of the puts. That is more than an equal share, so it was held to a [ration](../rations.md). Each of 128 clients comes to that tenant in the end, and nearly all of them then waited for it.
Rations keep the load under the disks' speed, and in smaller batches: there were 34,000 flushes for 15,000.

**Options.** A leader can't tell that tenant from an import that gets the last tenth beside an open loop. Only what follows differs: if it is let through, a fixed crowd's queue stays short.

| Option | Verdict |
|---|---|
| Hungry tenants together keep a third of the disks | Not built. Beside others at over two thirds, an import would fill the real queues. It also needs the peers' bytes in their reports |
| A tenant with a small backlog is not held | Not built. Once the crowd has gathered, its backlog is large for good |
| **No rations while no party has 40% of a leader's bytes, and its line is under 250 ms** | Chosen. Of two parties one always has 40%, and several imports make a long line |

**Result.** One run each, of 40 s with 128 clients, on reference disks of 2 GiB that were 75% full. The machine was busy, and neither build had LTO.

| | | MB/s | Put p50, ms | Put p99 | Attempts that got 429 |
|---|---|---|---|---|---|
| `documents` | Before | 95.6 | 17 | 2,007 | 67 |
| | After | 102.1 | 189 | 300 | 0 |
| `drafts` | Before | 90.0 | 18 | 872 | 0 |
| | After | 96.5 | 37 | 159 | 0 |

**Cost.** All now wait alike, so the median rose. An import beside many small tenants goes unchecked until it has 40% of the last half second's bytes.
A crowd whose open puts take the disks over half a second, or so, still gathers.

**Tests.** `a_fixed_crowd_that_saves_for_many_tenants_does_not_gather_behind_the_busiest` fails without the fix. `many_light_tenants_keep_their_speed_beside_an_import` guards the other side.

An older bug beside [several imports](several-imports-slow-light-tenants.md) was fixed later.
