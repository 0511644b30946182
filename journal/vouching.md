# Going on without a machine that doesn't boot

**The problem.** After a power cut every replica is in doubt, and waits for every other voter. With eleven machines of twelve back, a quarter of all requests failed until someone
started an empty node under the missing name. With a zone missing, every range waited. If 1% of machines fail to boot, 70% of cuts at 120 nodes meet this.

## The options

| Option | Verdict |
|---|---|
| Trust a rebooted disk, as plain Raft does | It gives up surviving an old disk |
| Notaries on other hosts, which prove a disk current | It needs no operator, but a trial raised put p99 by a fifth or more, for an event of about once a year |
| The command plays an empty node | It would need the nodes' certificates, and the real node would later be a replaced one, and be written off |
| Store a new incarnation for the missing replica, as an empty node would | It guards nothing. With current disks the missing node is harmless, and one that runs beside an old copy's original hears of neither |
| **Each node stops waiting for the named nodes, for 20 s, in memory** | Chosen. It stores nothing, and the missing machine may return whole |

An excused voter is like one with a gap: the replicas that go on must make a majority without it, and have no gap. So what is *known* to be empty or old is never
covered by the operator's word. Nor does a floor sink, since the excused voter may be the one that showed it.

If the operator is wrong, writes can be lost, as with an empty node. But the excused node may return, which an emptied one doesn't. It may have won a term with the old disk's
forgotten vote, and the others could win that term again. Two entries would then have one position, and no rule would notice. So a replica that goes on leaps over 2^20 terms.

With this, every range of the twelve machines served within 4 s of the command, and none of the next 2,800 requests failed (1 run).

**What went wrong.** A disk counts as having a gap until each voter's node has judged it, and a missing node never does. The transcripts passed, since they have no such judges, and every
story failed. An excused node is no longer awaited as a judge either.
It was not modelled at first, and so [passed over a trustee](bugs/vouch-passes-over-a-trustee.md).
