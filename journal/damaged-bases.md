# A delta on a damaged base

## The problem

A follower took a delta if its index listed the base. With one member down when the base was written, and the follower's
copy damaged, only the leader could rebuild the acknowledged value. When the leader crashed, the member that returned
refused the delta for lack of its base, so nothing behind it could commit. The whole range gave 503, the status said
`degraded`, and `recover` found nothing to do. Random runs of that kind failed in 10 of 36 cases.

## Options

| Option | Verdict |
|---|---|
| A follower reads the base before each delta | A read of the whole base on two disks for every autosave |
| It does so only while a member is down | A member is seen to be down too late, and entries would have to wait for reads |
| No delta while a member is down or behind | The same lateness, and it stops deltas whose base all three hold |
| **The first delta on a base waits until all members hold the base** | Chosen. It reads nothing |

The leader already knows how far each member's log reaches, and searches the at most 1,024 entries after that for the
base. Later deltas need no check, as the first has proved it. A save that follows its base at once waits up to 30 ms.
The cost is that while a member is down, new bases get no deltas. On a healthy cluster of three, 300 MB of `bench --workload autosave`
wrote 0.08 bytes for each acknowledged with 50 sessions and 0.07 with 500, both before and after.

With two damaged copies the base can still be lost. Two more rules limit that to its key:

- A follower takes a delta without its base once the leader has answered that it lacks the base too.
- A leader whose log has not committed for 8 s reports no range, so the status says `unavailable` whatever the cause.
