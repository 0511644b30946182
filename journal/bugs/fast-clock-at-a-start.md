# A node that started with a fast clock failed other nodes' writes

**Found by** reading, before release 0.3.0. The round's opening check of replication showed it.

**How it showed.** One node restarted with its time of day an hour ahead. The other two refused puts on their open connections, and broke off an upload.

**The cause.** Cluster time is the latest that any node gives. A node that leaps must assume that it was frozen, and that what waits for it is old.

**The fix.** A process gives no time until it has heard a peer's. If that is over 10 s behind, it asks all the nodes that it knows, and heeds none for
up to 3 s. If all are behind, it takes the latest of their times, and counts itself as having been away. Writes that it took meanwhile are refused, since they
would expire an hour late. A sole voter never goes back.

**What was rejected.** Taking the first running peer's time, or a majority's. That peer may be the one that was frozen, with a write that is older than
its receipt. Only the word of every node shows that no receipt has aged since.

**A wrong turn.** At first a write waited until a peer had been heard. A lone survivor then refused `recover`.

**What is left.** If another node is down or starts at the same moment, the fast clock still wins, and those writes get 503 once. From the running node
that can't be told from its own freeze, so refusing is the only safe answer.

We looked again at letting the starting node go back when just one peer is silent, since after a reboot it takes no part without that one anyway. It applies a write twice:

1. n1 is frozen with its clock, and a write waits in it. The client repeats the write through n2 and n3, and an hour later its receipt has aged.
2. n2 and n3 lose power, and n1 thaws. n3 starts with the right time, finds n1 an hour behind and n2 silent, and goes back.
3. n2 starts, finds *every* peer an hour behind, and goes back too. The write has now not expired.

The time on their disks is no bound, since a rebooted disk may be old. The story `nor_does_it_while_a_third_is_down` is expected to fail.

**The cost.** A start with a fast clock beside a dead node takes 3 s longer. So does the first write to a node that has heard no peer since its start.

**A fix that was undone.** `1d6ec518` kept in the witness a cluster time that the node had not passed, and let a node that had only been killed go back as far as that.
A check of it found a write that applied late: a short run with a slow clock wrote its own, unsettled time over the witness's, so the next start went back too far.
That is worse than one 503.
**Nor does a time in the log allow it.** The log now has [a time that never goes back](slow-start-revives-a-frozen-write.md), so a start could go back to that beside a silent peer. But the silent
one may be the only node with the right time:

1. n2 is down, and n0 is frozen with its clock for an hour. Then n1 is frozen, with a write waiting in it, and n0 thaws.
2. n2 starts with the right time, finds n0 an hour behind and n1 silent, and goes back. The two serve the write's repeat, and its receipt ages.
3. n1 thaws, [still ahead of them](frozen-ahead-of-the-others.md), and the write applies again.

No clock was wrong there, and today n2's time of day prevents it. To n0 and n2 that history is the same as the one with a fast clock, so the 503 stays.

**Tests.** `a_write_that_waited_in_a_frozen_node_stays_expired_when_the_others_start_in_turn`, `a_node_that_starts_with_a_fast_clock_fails_no_other_node_s_writes`, `a_start_goes_back_only_if_every_peer_is_far_behind_and_only_to_the_latest`.

**Since then** what stays open here has been [checked, and is a limit](../limits.md) in the manual. Its test is gone.
