# An operator in the fault tests

**The problem.** On 0.7.0, the manual's steps for replacing drives could lose all three copies of a value, since `status --check` passed before the node had noticed its new drive. No fault test saw that. They wait a fixed time after a swap, then read the status's own fields,
and verify before the next fault. So they never rely on a verdict that an operator would rely on.

**What we chose.** The scenario `operator` gives the real commands, and waits for nothing but their success. It drains and forgets one node of four. On each of the other three it then makes a restart, a swap of a drive, and a swap of the disk. Repair is left at its ten minutes, so that it covers for no wrong verdict.
Three clients put and get meanwhile, and each request must succeed at one of the three nodes.

| Option | Why not |
|---|---|
| A fault of the soak | Other faults overlap there, so a request that fails proves nothing |
| The simulator | It has its own copy of `verify`, and no commands. The host's look at the drives, which was the cause, is outside it |
| `verify` before every swap of a disk, as the manual's first step has it | That hides a wrong `status --check`. Only the first disk still works when it is swapped, and the other two have died |

| Build | With drives | Without |
|---|---|---|
| 0.7.0 | Failed, in two runs of two. In one, `status --check` passed within 60 ms of each swap, and `verify` then failed for good. In the other, puts got 507 while a node's drives awaited their erasure | Passed, in one run |
| 0.8.0 | Passed seven of seven, in about 35 s | Passed, in about 20 s |

It doesn't add or remove a drive, restart a zone at a time, or upgrade.
