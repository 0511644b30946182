# An old disk of a sole voter elected itself

**Found by** the round's opening check of the operator's tools, and for `recover` by its follow-up of leads.

**How it showed.** A folder was copied while its node was a range's only voter: in a cluster of one, or just after `recover`. The range
grew to three, and the node came back on the copy. It gave stale reads, and acknowledged puts that were then lost. Behind a cut its ranges split,
and later displaced the real ones.

**Cause.** A replica in doubt waits for the other voters of its descriptor, and this one had none.

**Fix.** Such a replica stays in doubt for 2 s, in which members can call, and until every node that it knows has answered. That includes those that
`recover` gave up, and those that the answers name. A later descriptor with other voters leads to an ordinary inquiry. A later route that its own log can't
lead to proves the disk old, and the range then waits for `recover`.

| Other option | Verdict |
|---|---|
| Leave out the nodes that were given up | All stories passed unchanged, but the copy served behind a cut |
| Only stop ticking the replica | A learner's answer ends the doubt with no tick. So the rule is in `Trust` |

**Cost.** A single node serves 2 s later after a reboot, besides the 2 s for which its host waits for callers. After a reboot, a cluster on one host waits for all its disks. A survivor that reboots before its
ranges have a second voter waits until the lost nodes start empty, or for another `recover`, which loses nothing more. No rule can spare it, since it sees just what
its old copy sees behind a cut.

Two stories asked for service there, and now assert the refusal and each way out.

The simulator's operator can no longer expect one recovery to leave every range serving, since a power cut in it stops those that it has forced so far. With a cut in one of
twenty steps, a recovery of fifty ranges seldom gets through without one. Two tries at this made the test weaker: a limit of two power cuts, and then a time limit that began anew
after each crash, with the lost nodes started empty after the third reboot. `sim/disaster.rs` now demands:

1. As before the fix: with the same chance of a crash in the forcing of each lost range, and the lost nodes dead, a recovery gets through within 90 s in all.
   Only if crashes end more than six tries does it get 15 s for each. The fixed limit was wrong there: each try waits 10 to 13 s by design, and a story of fifty ranges met eight crashes,
   and missed 90 s with no range forced twice. Such stories had passed by the luck of their dice.
   We tried the fixed limit again later. 3,000 seeds met it, as their ranges are few, but `it_does_so_before_an_upgrade_is_finished_too` again met eight crashes and missed it. A crash
   comes with every tenth forced range, so their number has no bound, and each costs the operator's own pause and a preview that must wait for the dead. The allowance stays.
2. A range that this has made is offered again only if one of its members has rebooted, and then with its copy kept.
3. After up to two repeats with crashes in every step, a repeat leaves no range waiting within 90 s, the lost nodes still dead. Only the ranges that it forces again are spared crashes.

Three random runs in ten skip the third step, so that nodes are also replaced or added while ranges wait.

**Tests.** The stories in `sole_voters.rs`; the model's `--flaw trust-alone`; and random runs that go back to a disk from just after a recovery, with the
planted bug `trust-a-sole-voter`.
