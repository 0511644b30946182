# A save that doesn't wait for its leader's disk

## The problem

Two disks of three are enough, but a commit needed the leader's. With one drive of six syncing in 25 ms, put p99 was 61 ms against 21.
The rule came from the first design, whose model lost a write without it. That model had no fence yet, and today's made every step durable at once.

## Options

| Option | Verdict |
|---|---|
| Hand over within a few syncs | Not built. A hand-over takes three syncs and four round trips, and each stall of 20 ms would move all of a node's leaders, and its clients' routes |
| Commit on the followers, and apply from the leader's memory | Not built. An entry has no blocks until its batch begins, and a checkpoint must not point at unsynced ones |
| **Commit on the followers, and ask one of them for the outcome** | Kept. It costs one more round trip, and the call existed already, for [verdicts](verdicts.md) |

## Why it is safe

The model got an unsynced tail first: a leader's disk stalls, goes on, or loses the tail in a crash that leaves the witness.

- **The old history** is n2 on an old disk, which asks n3 just before n3 gets the entry. n1 commits on both acknowledgements, crashes, and answers n2 without the entry.
  The fence closes it, as n3's acknowledgement carries n2's new incarnation. `--flaw ack-without-fence` gives that history in ten steps.
- **The naive rule still lost a write.** A replica that finds its value damaged asks the others and gives way, with no new incarnation. The same race then elects a leader without the entry.
  Now it asks twice. The leader syncs before it answers, so it lacks the entry only once it has stopped leading. Any commit came before that, and the second round finds it on n3.
- **A wrong guess:** that an entry sent before a promotion must not commit unsynced, since the new voter may leave it out of its answers. The model passed without that rule.
  A joint configuration needs the old voters' majority too, and an entry behind the second change was sent after the first had committed.

With tails, the model also passes beside two losses, two wipes, two rollbacks, two excuses, parking and a late message. A repair or a move beside a wipe didn't end in 400 s.

The simulator's crashes already took unsynced writes, and two seeds in three commit so. A leader that counts its own memory is caught at seed 462, and at once by a story.
No seed was shown to reach the two histories above. The model and the transcripts have those.

## Runs

Put p99 in ms, with six nodes on four cores. The first row is from an earlier form of `bench/trial.py slow-drives`.

| The cores | No fault | One drive syncs in 25 ms | Every drive stalls |
|---|---|---|---|
| Shared with tests | 10 | 12 | 11 |
| The same | 11 | 14 | 15 |
| The same | 11 | 16 | 11 |
| Quiet | 6 | 8 | 8 |

So the goal of 1.25 times is just missed. Such a save takes the 2 ms of patience and a round trip longer than others. To drop the patience once a disk is known to be late would save most of that.

## No patience for a disk that is known to be late

Tried, and left out. A leader whose disk had been 2 ms late every time for 10 ms stopped waiting, until it was in time once. In the simulator that took the 2 ms off each save.

| Put p99 on busy cores, ms; two runs | No fault | One drive syncs in 25 ms | Every drive stalls |
|---|---|---|---|
| Without it | 24; 23 | 28; 25 | 20; 21 |
| With it | 25; 24 | 26; 25 | 20; 19 |

That is within the noise. And two stories with capped disks failed with it, which were not traced: `writes_do_not_wait_for_a_node_that_gains_only_a_fifth_on_them`, and the estimates of a refill on saturated disks.

## What else had to give

| What | Why |
|---|---|
| The leader waits 2 ms first | Sound disks often differ by less, and the question takes a round trip |
| Only single writes | Whoever waits for a batch, a barrier or a change goes on to read the leader's own rows |
| The write's task runs on after the answer | It keeps its key's turn, so the next edit builds on the right version |
| Reads go to a follower meanwhile | The leader would refuse a key that it has committed and not applied, and the next try comes a tick later |
| A cut stops such commits, and waits for the disk | It needs the leader's keys to be current, and under steady writes they never were |
| Followers' lag counts from what the leader has synced | They would look behind, and so unfit to take over from a stalled disk |
| Not while the disk is saturated | An early answer only brings the next write sooner |
