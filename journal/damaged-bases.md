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
| **The first delta on a base waits until all members hold the base** | Chosen. It reads nothing. [A check](#while-a-member-lags) has since replaced the whole save that follows a vain wait |

The leader already knows how far each member's log reaches, and searches the at most 1,024 entries after that for the
base. Later deltas need no check, as the first has proved it. A save that follows its base at once waits up to 30 ms.
The cost is that while a member is down, new bases get no deltas. On a healthy cluster of three, 300 MB of `bench --workload autosave`
wrote 0.08 bytes for each acknowledged with 50 sessions and 0.07 with 500, both before and after.

With two damaged copies the base can still be lost. Two more rules limit that to its key:

- A follower takes a delta without its base once the leader has answered that it lacks the base too.
- A leader whose log has not committed for 8 s reports no range, so the status says `unavailable` whatever the cause.

## While a member lags

Whole saves proved to be [a way to collapse](bugs/lagging-member-ends-deltas.md): they cost the lagging member most, and each is a new base that it lacks.

| Option | Verdict |
|---|---|
| Excuse one member that lags and is up | It ends the collapse. But a damaged base and a lost leader then cost an acknowledged save |
| A follower reads the base before it acknowledges the first delta | Not enough. Damage between the first and the second delta loses the second, which a whole save survived. Two stories fail with it. The leader's copy needs a check as much, and a read would hold up all entries behind it |
| A check holds for some seconds | The same loss, within those seconds |
| Keep the base in memory until it has spread | It is gone after a restart |
| **Before it proposes, the leader has a majority read the base. It does so for each save, until all members have that base** | Chosen. Replication is unchanged, and checks run side by side. They fall on the two members that are well |

Only the blobs that a member may lack are read. For a tail on a new delta, that is the delta and not its base.
Each checker remembers the last 100,000 bases that it has checked, so a hand-over changes nothing: the third member can't lead before it has them.
A replica that has started, copied its range, forgotten a check, or seen its members or bounds change may have missed checks. As leader it checks every base, until each voter has shown that it has the log up to then, or has led since (`node/replicas/unproven.rs`).
A first rule did so only for a voter that had not been heard since the start, and so missed one that is up and lags. The figures below are of that.
A node of release 0.7.0 knows no such call, and its answer to a fetch may come from memory. So in format 7 such saves are whole, as before.

Nine nodes with disks of 2 MiB/s took 680 autosaves a second, and three of them, or one, stood still for 30 s. Each row is one run on two cores of a busy machine. The new builds are debug builds.

| Away | Build | A client was behind for, s | Failed | Worst p99 after the return, s | A save in the first 20 s: KiB written; reads |
|---|---|---|---|---|---|
| A zone | 0.7.0 | Over 73; over 73 | 0; 48 | 21; 60 | 26; 0.06 |
| | [Windows](copy-windows.md) alone | 25; 19 | 0 | 6.7; 9.2 | 25; 0.05 |
| | Windows and checks | 0; 0 | 0 | 0.3; 0.4 | 18; 0.34 |
| | The same, at 750 a second | 38 | 0 | 1.3 | 16; 0.39 |
| One node | 0.7.0 | Over 74 | 1,004 | 64 | 25; 0.05 |
| | Windows and checks | 0 | 0 | 0.5 | 15; 0.32 |

While the one node was away, a save wrote 13 KiB and took 0.66 reads, against 22 KiB and 0.18. Its CPU time stayed at 2.3 ms. All 1,115 random runs of hidden damage passed, of seeds 0 to 16,999.
