# Losing a zone at the peak

## The question for separate machines

Do 12 machines of eight cores take 40,000 whole autosaves a second with a p99 under 50 ms, and 120,000 as edits? When a zone is then cut off for a
minute, is the p99 under 100 ms again within 10 s, and does its return bring a second spike?

Processes on one machine can't say. With `bench/zone_cut.py`, six nodes on four cores take a twentieth of that rate, and the nodes that stay get the cores of
those that are cut off. Twelve is the least size at which a zone has several nodes and a node has only some of the ranges.

## The first runs

Eight client machines each saved 20,000 open drafts. A machine lost up to four of its eight cores to other tenants, and a different one from minute to minute. Its tunnels took about one more.
Each row is one run, from before the fixes below. No request failed, no answer was wrong, and `verify` passed each time.

| Nodes | Saves a second | Put p50 and p99, ms | From 10 s into the cut | Stored meanwhile |
|---|---|---|---|---|
| Release 0.4.0 | 40,000 | 117; 8,700 | Not tried | |
| Ours | 40,000 | 33; 18,000 | 24,000; 71,000 | |
| Ours | 24,000 | 19; 61 | 66; 4,600 | 3.7 times as much, on two thirds of the nodes |
| Ours, with the caches of a full-size disk | 40,000 | 26; 87 | 56 to 87; 7,800 to 10,400 | 3.8 times |

Edits reached 65,000 a second, in a closed loop. `bench` has at most 512 requests open, so once a client's mean passes 93 ms it falls behind for good. Hence the seconds.

We had expected the elections to be the trouble. They were not: 41 to 44 failovers, one for each range that had lost its leader. No stand-in or repair began, and the zone's return brought no spike.

| What limited it | How we knew | What we did |
|---|---|---|
| The weakest machine's loop was full, while others had a third to spare | Its pings took 50 to 70 ms, and the median node's 10. That is just short of slow | [Strain](../docs/internals/placement.md#slow-nodes). A loop's busy time would not do: it batches, so it is 0.7 busy with ease and 0.9 in trouble |
| Free pages went back one by one | A profile | [Fixed](bugs/full-memory-costs-a-quarter.md) |
| For 50 s after the cut, no base got its first delta | The bytes stored, and a p50 that halved at 50 s | A member doesn't count once its whole zone is silent. That takes the [risk](damaged-bases.md) of a suspension 48 s early. For one node's absence the gain is small, and the rule stays |
| One range kept five clients' load for a minute | It was moving, and a member that could not keep up kept the move from ending | Such a move is given up after 10 s. Why an idle follower took only 38 of 55 MB/s was not traced |

## After the fixes

The question is the same, and also what each fix gains. Strain and the cost of returning pages show only where machines differ and cores are stolen.

At 40,000 saves a second, `ccfe87eb` had a p99 of 79 ms before the cut and 6,100 during it, and 0.4.0 had 139 and 22,000. Edits reached 64,000 to 79,000, against 60,000 to 84,000.
These were other machines, and worse: two lost 3 and 4.6 cores, and both were in the zones that stayed.
The others lost up to 1.1. Before the cut no machine resent over 18 packets a second. **Every goal for latency and for edits is missed.**

| Change | What it gained |
|---|---|
| Deltas beside a lost zone | The cluster stored 131 MB/s during the cut, and release 0.4.0 596 |
| Free pages | With default caches, a node had 5,000 to 15,000 page faults a second. Ten of twelve nodes of 0.4.0 had 42,000 to 73,000. With all changes together, put p50 was 28 ms against 980, and p99 2,700 against 11,700 |
| Strain | The machine that lost three cores led 2 ranges, and most others 14 to 19. It was not timed by itself, and it brought edits no gain |
| `limits.gather = "2ms"` | One run had a p99 of 4,000 ms before the cut, and 2,100 during it. The stolen cores changed too much for that to say anything |

The cluster now keeps the rate through the cut, but single clients fall seconds behind. What is left:

- A strained node keeps its replicas, and with a zone gone every commit there waits for it. Moving hot replicas off it was not tried.
- Half of the nodes, and all during the cut, wrote only 70 to 190 batches a second, though some synced in 0.6 ms. The others wrote 450 to 690. So something spaces batches by about 6 ms.
  We suspect the rations' spacing, since a disk's speed is taken to be the most that it has been seen to do. That was not traced.
- The loop still takes 0.6 of a core for 3,300 saves a second.

## Bytes between zones in release 0.4.0

For each operation of `autosave`, release 0.4.0 sent 31.5 KB between zones for whole saves, and 5.0 KB for edits. [The manual](../docs/internals/placement.md#traffic-between-zones) has the method, and the figures since.

## Spacing, and replicas on strained nodes

Two questions for 12 machines. Which rule spaces their batches? And does the tail fall once hot replicas leave strained nodes? On one machine no rule ever spaced a batch, and its nodes don't differ.

**The spacing** was [a bug](bugs/empty-queue-spaces-batches.md). These machines lost under a core each for most of the time, and never showed it. We found it in the earlier counters, and a unit test shows it.
So what its fix gains by itself was not measured. Ignoring a believed cap on operations in every other 10 s made no difference that we could see.

**The idle follower** was only worked out, and not reproduced. Its leader's loop was full, and took about 50 ms to hear of a finished job. A follower that is behind gets 4 MiB for each read and send,
which is two such waits, or 40 MB/s. It took 38. We left the window, since a range that fills a loop now splits.

**Hot replicas now leave a strained node.** We paused one node in each zone that stayed, for 45% of the time, 12 ms at a time on average. One run each, of one build:

| From 10 s into the cut | Replicas stay | They leave |
|---|---|---|
| Replicas on the paused nodes | 33 and 37 | None, within a minute of the first pause |
| Each client's p99, ms | 56, 101, 110, 113, 139, 143, 148 and 2,051 | 59, 63, 71, 71, 71, 79, 98 and 182 |
| The median client's p50, ms | 18 | 22 |

The 2,051 is no fair comparison: that client lost 1.5 of its four cores, and resent 750 packets a second. Before the cut both had a p99 of 31 to 51 ms, as a majority does without a late follower.
Only a range whose load comes to its size in five minutes moves. So this won't help a full node whose load is even, nor one that turns late after the zone has gone.

## The release, and its bounds

The last question was whether the release holds the rate for five minutes with a p99 under 50 ms. [It doesn't](../docs/internals/scale.md#12-machines-in-three-zones), so we did not go to 120 machines.
Every node wrote 376 to 956 batches a second. A node resent 2 to 48 packets a second, and a client 4 to 146.

| Goal | What bounds it |
|---|---|
| A p99 of 50 ms | Stolen cores. In stretches of 10 s it was 23 to 51 ms while no machine lost over 1.2 cores. In stretches of 15 s it was 56 ms or more while one lost 1.7 to 3.9 |
| The same over a run with a cut | A third of the saves wait about a second for new leaders. With the first load's spreading, that takes much of the hundredth that may be slow |
| 100 ms during the cut | The same. It was 53 to 77 ms while no machine lost a core, and 65 to 166 while one lost 1.4 to 3.7 |
| 120,000 edits a second | The loop. At 8,000 edits a second for each node, the one that we looked at ran for 0.78 of the time, and waited 0.12 for a core. That allows about 105,000 in all. Its profile is flat, but for a tenth in `memmove` |
