# Catch-up that costs what changed

## The problem

At 10,000 writes a second the kept log lasts about 40 s. A follower that was away for longer listed every key of each
range. With the same 2,000 keys changed, it received 32 MB when there were 200,000 keys, and 320 MB with two million.
The goal: with ten times the keys, its time, reads and traffic stay within twice.

## Options

Only the last was built. The figures for the others are estimates.

| Option | For | Against |
|---|---|---|
| Each item carries its entry's index, and the leader filters | Traffic follows the changes | The leader still reads every key, and deletes need tombstones |
| Hashes of spans of keys | Needs no history, so it survives anything | Every healthy write updates a hash. Scattered changes defeat it: with 0.1% changed, 63% of spans of 1,000 keys differ |
| A table of changed keys in the index | Holds any number, and survives a restart | A second row for each write while a node is down, and then as many deletes. It must be right after salvage and on old disks, and would keep deleted names on disk |
| The same in memory | No format, no salvage, no I/O, and forgetting it is always safe | Bounded, and lost in a restart |

The bound matters less than it seems. 128 MiB holds about a million distinct keys, which is 1% of a node with 100 million.
Past that, a full listing costs at most 100 keys for each that changed, about as much as fetching one 8 KB value.

## How it works

Every replica notes the keys of the entries that it trims, while a member is down, or while it leads and a member lacks
them. Followers do so since they may lead later. Each key has the index of its last write. A follower that returns names its
last applied entry. If the leader's record and kept log reach back to that entry, with the same term, it lists only later
keys, and the spans that were deleted. That is right whenever replaying the log would have been, old disks included. A
replica that was salvaged, or that restarted in the middle of a copy, names no entry, and compares everything.

A copy that is cut short keeps its starting point in memory, but must then get a snapshot at least as late as the last.
Otherwise it could keep an item from that snapshot's future.
That rule alone stuck a range in 2 of 100,000 seeds: the leader died, and its successor held the snapshot's last entry but
could not commit it without this follower, which takes no entry until it has copied. So the follower now names that entry
as committed in its answers to heartbeats. Comparing every key instead would also have worked, but slowly, with the range down.

The log is now trimmed by 1/64 of its limit at a time, where it was 1/8, to keep each step of noting short.

## What was wrong at first

- **Splits looked too rare to handle**, since few ranges outgrow their size in one outage. But ranges also split for load: every
  measured outage had between one and eight splits. So the follower remembers how old the keys are that its replica let go
  of, and the leader adds the parent's record to the child's. The follower also takes the leader's count, where it walked both halves.
- **The record began at the last index that all members had.** A member that restarts knows an entry to be committed only from a
  later one, so on an idle range it came back one entry short, and listed everything. A story caught that.
- **A wildcard passed over commands other than writes**, and the deletion of a span was added at the same time. The match is now
  exhaustive. Random runs send no such deletion, so only a story covers it.

## Measured

`bench/run.py catch-up-200k catch-up-1000k catch-up-2000k`: three nodes and the client on three cores, data in memory, values of
32 bytes, a release build without LTO. Other work shared the machine and those cores, at a load of about 100, so times are noisy.
One node is killed, and 2,000 random keys are overwritten 60 times each. The figures run from its start until the cluster is
healthy. So they include its replay of the journal, and whatever else the nodes did meanwhile. Received bytes are
`catch_up_bytes_total`, which counts a listed item at its size in memory. Reads are of files, whether or not the kernel had them cached.

| Build | Keys | Seconds | Received, MB | Read by it, MB | Read by the other two, MB | CPU of all, s |
|---|---|---|---|---|---|---|
| Before | 200,000 | 1.8 | 32 | 48 | 12 | 1.5 |
| Before | 2,000,000 | 7.0 | 320 | 235 | 286 | 9.0 |
| Without the leader's count | 200,000 | 1.5 | 0.40 | 47 | 12 | 1.4 |
| Without the leader's count | 2,000,000 | 1.9 | 0.38 | 55 | 36 | 1.9 |
| bd9c3c8 | 200,000 | 1.1, 1.4 | 0.39, 0.38 | 26, 41 | 1, 2 | 0.5, 1.1 |
| bd9c3c8 | 2,000,000 | 1.4, 1.9 | 0.38, 0.38 | 69, 63 | 98, 34 | 2.6, 2.1 |

"Before" is an earlier build, which differs in other ways too. Over all three nodes, reads grew 3.7 times. We blamed the index's cache,
but the runs below point at two things that are no part of catching up. A node that is killed just after the load replays the load's end. And the
overwrites split ranges, whose halves every node then counts; larger ranges take longer, up to their limit of a million keys.

### Ten million keys

Three nodes and the client had a machine of eight cores to themselves. 10,000 keys are overwritten 12 times each. The script then waited for a checkpoint
before the kill, and 3 s before the restart. The first two rows are from it, and the others from rounds of the same steps on one loaded cluster.

| Keys | Wait before the restart | Seconds | Received, MB | Read by all three, MB |
|---|---|---|---|---|
| 1,000,000 | 3 s | 1.1 | 2.2 | 49 |
| 10,000,000 | 3 s | 1.3 | 2.2 | 83 |
| 1,000,000 | 3 s, three rounds | 0.8 | 2.0 | 45 to 53 |
| 10,000,000 | 3 s, three rounds | 1.1 to 1.3 | 2.0 | 80 to 91 |
| 1,000,000 | None, 28 rounds | 0.7 to 1.4 | 2.0 to 2.2, and once 21 | 39 to 81, and 154 just after the load |
| 10,000,000 | None, three rounds | 1.2 to 1.4 | 2.0 | 130 to 169 |

So catch-up alone meets the goal. What still grows is one block of the index for each changed key, of which fewer share a block in a larger index.
With the counting of fresh halves, reads grow about 2.7 times. In one round of all these, about 100,000 keys were listed in full. A merge
at the time of the kill would do that, but we have not shown it.

### With the replay

Those waits left out work that a returning node really does, so the script no longer has them. It kills the node as the load ends. Each machine had eight cores, and
the build was from the middle of the work on [first loads](first-load.md). A second run of ten million was cut short.

| Machine | Keys | Seconds | Received, MB | Read by it, MB | Read by the other two, MB | CPU of all, s |
|---|---|---|---|---|---|---|
| A | 1,000,000 | 1.2 | 2.2 | 97 | 21 | 1.5 |
| B | 1,000,000 | 1.5 | 2.2 | 90 | 47 | 2.5 |
| A | 10,000,000 | 1.4 | 2.2 | 241 | 3 | 2.5 |

Time and traffic meet the goal. **Reads are 2.1 times** on the same machine, and 2.5 times for the returning node alone. They were not broken down. Replay looks up each key
that it writes, and in a larger index fewer of those should share a block.

In 25 s of healthy loading, a profile of one node had 12,000 samples: 3 in trimming the log, and none in a function of the record.

## The simulator

Of 5,000 seeds on bd9c3c8, 2,346 copied only changed keys, and 2,040 asked to after a missed split. Two failed: in one the disks
filled, and in the other a replica was never made. Overlooking one entry was caught at seed 6, leaving out the parent's log at
seed 5, and reaching back across a merge by its story. No test aims at the rule for a copy's next snapshot being at least as late.
