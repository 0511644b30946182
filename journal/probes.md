# A verdict rests on checks that begin after the question

**The problem.** A status had every node report, but a report gave the last thing that the node happened to know. A drive's path was looked at every 2 s, and an idle disk never.
So [`status --check` passed 0.01 s after a drive was replaced](bugs/status-misses-a-replaced-drive.md), and [`can-stop` passed 20 s into a stall](bugs/can-stop-misses-an-idle-stall.md).

Only the last option was built. The others were turned down by argument.

| Option | Verdict |
|---|---|
| `init --drive` returns once the node has the drive | It covers one command. An unmount or a pulled disk runs none |
| Check more often, and have idle nodes write now and then | A script is faster than any period, and idle nodes would no longer be idle |
| For a status, look only at the path and the cached label | That misses a disk that was pulled without an unmount |
| Count a slow probe as a stall | A stalled node resigns its leaderships. Asking for a status must not cause that, least of all for a hung drive |
| **A probe for each status: one synced block, and each drive's label from the device** | Chosen |

Probes run one at a time, at most ten a second, and a question takes the first that begins after it. So a loop of questions costs a drive 20 small reads a second at most.

Placement waits 1.5 s for a node. A node waits 1 s for its probe, and then reports that it is overdue. That is part of its state, and not of the one answer, since the next
periodic report may overtake that answer.

**Fresh devices were not enough.** `can-stop` went by leaders, which hear late of a follower's missing values and never speak of their own. So the node says that too.
One flag for all its ranges came first, and a story showed that one missing value then kept unrelated nodes from stopping. It now names up to 64 ranges.
It is worked out for each probe and not for each report, since it reads the index.

**The reasons are not sent.** They follow from the status's own fields, so the command can work them out for a status from release 0.7.0, and a new reason needs no new format.
