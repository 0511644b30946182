# Several imports at once slowed all other tenants

**Found** while [a fixed crowd's gathering](crowd-gathers-behind-the-busiest-tenant.md) was fixed. Beside five unmarked imports in the simulator, 98% of the light tenants' puts took over 100 ms, and up to 1% got 429.

**Cause.** There were three.

- The first import to be held to its [ration](../rations.md) filled the leader's line. The other four were then refused as they arrived, so they never waited, never counted as hungry, and kept full rations.
- Once all five were hungry, their rations added up to more than the disks' virtual queue could hold back.
- A tenant's share of the line went by all tenants that had written in the last 2 s. Among 66 that was under two puts.

**Fix.** A refusal counts as hunger, three or more that are hungry get smaller rations, and shares go by the tenants that have a write open.

| Rules | The light tenants' p50 and p99, ms | Slow or refused, of 750 | The imports, a second |
|---|---|---|---|
| Before | 207 and 273 | 740 | 49 |
| A window leaves out all heavy parties' writes, not just the heaviest's. Our first guess | 207 and 273 | 740 | 49 |
| All parties with much in line are hungry, with divided rations or without. Our second | 205 and 270 | 740 | 49 |
| A refusal is hunger | 94 to 140, and 400 | 375 and 543 | 45 |
| That, and divided rations | 45 and 73 | 2 to 5, all refused | 44 |
| **Those, and shares among the busy tenants** | p99 under 100 | 0, in 12 seeds | Not noted |

The rows had rations divided by the number of the hungry. Two tenants then got under 90% of the disks in one seed of seven, so the divisor is one less. With that, at most 2 puts were slow or refused, in 32 seeds.

**Cost.** The imports get 88% of what is spare, as one import does, where they got all. That has not been timed on real nodes.

**Test.** `many_light_tenants_keep_their_speed_beside_several_imports`, which was expected to fail.
