# Followers at full load, and 120 fast machines

## The problem

At full load on 120 machines, about 390 of 1,811 ranges were at risk with no fault. A majority commits at the pace of its
two faster members, and the third falls behind for good. Writes already waited once 16 MiB queued for one follower. But among 120
nodes a leader feeds each follower about 2 MB/s, so that is many seconds, and the wait was given up after 0.3 s.

## Options

| Option | Verdict |
|---|---|
| Commit only when all three have the entry | Not built. One sick disk would stop its ranges |
| A lower bound in bytes | Not built. The right number depends on the size of the cluster |
| Wait while a follower is 0.6 to 1.5 s behind, and give up after that | Reasoned only. After one stall of 2 s, a follower that is no faster than the writers never returns |
| Wait while it is over 0.6 s behind and at least a third as fast as the writes came; past 1.5 s, in every other tick | Built, and run on 120 machines. But when a killed node returned, the worst second's put p99 was 609 ms, against 98 for the release. Sparing a follower that is gaining left 608, 60 and 76 |
| **The same from 0.5 s, sparing a follower that is gaining, and with every fourth tick open** | Kept: `replication/src/lag.rs` |

A stopped or crippled follower makes too little progress to hold anyone up, so it needs no rule of its own.

## Runs

Machines of four cores with uncapped disks, and clients of eight. `--size 8192 --sites 8 --load 300MB --workers 640`, 16 clients,
one run each, on the same machines. Their traffic went through tunnels, which took as much CPU as the node: about 1.1 cores each.

| Build | Machines | Puts a second, once level | Ranges at risk, in looks 10 s apart |
|---|---|---|---|
| 0.1.0 | 3, with 2 clients of 320 | 13,600 | |
| Before this change | 3, the same | 12,200 and 12,700 | 8 of 9 in a third run, while one host was slow |
| Before this change | 12, with 2 clients of 1,280 | 46,000 | 0 in one look |
| 0.1.0, still spreading its first load | 119 | | 408, 221, 242, 280, 341, 407 of up to 1,713 |
| 0.1.0 | 119 | 258,000 | 20, 111, 90, 221 of 3,000 |
| `2fea631` | 120 | 262,000 | 0, 0, 12, 4, 0, 6, 0, 0, 0 of 1,780 |
| The same, with at most one turn of the loop in 2 ms | 119 | 242,000, and still rising after 42 s | |

The two builds don't judge alike: a range is now at risk when a follower is 1.5 s behind, and was at about 0.3 s. So the
table doesn't show how much this change gains by itself. Its tests do: a follower at 60% to 95% of the writers' speed stays near.

## A zone that returns

`bench/trial.py returning-zone`, on capped disks that are two thirds busy: put p99 was 55 to 83 ms while the zone caught up, against 13 to 17 without it.

| Rule | Put p99, ms | Writes held for followers, s | The zone leads again |
|---|---|---|---|
| Each range judges its follower | 55 | 7.6 | In the fourth 4 s |
| No wait for a node that is copying a range | 80 | 10.2 | In the fifth |
| **Nor for one that takes 1.1 entries for each commit, over all of a leader's ranges** | 19 | 2.1 | In the fifth |

One run each. **The first guess was wrong:** after 27 s the leaders still have their logs, so nothing is copied. The entries of all ranges take one line, and each range
gets its backlog in turn. While it waits, it looks neither gaining nor hopeless.

A later run had 11 ms, but still 112 in its worst 4 s. Those last waits were not traced. The story `writes_do_not_wait_for_a_node_that_works_off_an_outage` passes without the rule too,
so only the trial shows it.

## Wrong guesses, and what is open

- **Fewer, larger turns would save packets.** A node has 30 to 60 peers and a message for each every 5 ms, so 2 ms joins few. Dropped.
- **Unfairness came from moves that waited for a lagging follower.** That was real and is fixed, but the slowest client still got
  47% of the median after 60 s, and 71% after 105 s. The release's got 29% to 37% after 30 to 50 s, as did this build's. The cause is not known.
- **A first load by 10,240 writers fails.** They all start on one range, and its nodes take 4,096 connections each. Ten clients of 16
  gave up with "too many connections", and the slowest put took 22 s. The release's clients met the same refusal. With 2,400 writers none failed, and
  the slowest put took 1.4 s, against 8.2 s on the release while ten more clients were being refused.
- An earlier run of the release gave 350,000 on other machines of this kind. Only figures from the same machines compare.
