# Raft: the `raft` crate, never ticked

## The problem

A node hosts hundreds to a thousand groups, must be idle when they are, and must stay safe when its disk comes back
old or empty. Entries must not carry their values through the library.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| `openraft` 0.10 | Measured before the project began: 2,000 idle groups saturate a core and take 410 MB; 3 to 5 thousand proposals a CPU-second. Each group owns tasks and timers, so a seed can't replay it | No |
| `raft` 0.7, ticked as intended | The same study: 7 to 9% of a core and 80,000 messages a second for 2,000 idle groups. Its election timeouts use the thread's generator | Over the 5% goal |
| Our own Raft | Not built. The wrapper replaces enough that it was tempting | Log matching, commitment and joint consensus are where the subtle bugs are, and the crate has them right |
| **`raft` 0.7's `Raft`, with no `RawNode` and no ticks** | Below | Chosen |

## What the wrapper does instead of the crate

- **Timers.** Nodes ping each other. A follower stands when its leader's *node* is down, stalled or restarted. Never
  ticking also removes the crate's only use of unseeded randomness. Voters stand in a fixed order for each range, and
  of two that stand at once one gives way, because a split vote costs a whole timeout and the failover goal is 1.5 s.
- **Heartbeats.** The crate's carry a commit index that the follower takes on trust, and it panics if its log has gone
  back. Ours carry a (term, index) that counts only if the log holds that entry.
- **Reads.** The crate's ReadIndex has a reproduced stale read, and serves followers only through the leader. We ask
  each replica for its term under a name that is never used again. In a group of three, a follower and the leader are
  a majority, so a follower's read costs one round trip, like the leader's.
- **Snapshots.** The crate is told that none is ever available. A follower sees from a beat that it is too far behind,
  and pulls the difference. That made one path of new replicas, lagging ones and interrupted copies.
- **Commit.** Followers' acknowledgements are held until the leader's own disk has the entry.

## Old and empty disks

The starting design gave an empty disk a new replica id, and an old disk the rule of doubt. But a disk from before a
replica existed *is* an empty disk for that replica, so the rule has to cover that anyway. We kept only the rule.

That raised a problem that the starting design doesn't mention. If every replica that a message creates starts in
doubt, then after `kill -9` of all three nodes, a node that missed a split can't use the new range until the third
node is back, and "any two of three serve again" fails. Two fixes were weighed:

1. Remember spans that a trusted parent gave up. It needs bookkeeping for every later split, merge and drop.
2. **Epochs.** A node keeps its epoch for as long as it can prove its disk current. Each member in a descriptor records
   its node's epoch from before the replica existed. A node still in that epoch can't have forgotten the replica.

The second also covers learners and split children, and makes doubt a comparison rather than a flag that must be
written in time: a replica is in doubt when the epoch in its ballot is not the node's.

Doubt asks every *member*, learners too. A learner may already be a voter in a configuration that the others have
committed but not applied, and may have asked for a vote that the doubting replica has forgotten.

## What it costs

The crate's last release was in March 2023, and it pulls in `protobuf` 2, which has an advisory. No bytes from the
network reach that parser: `convert.rs` builds its structs from our own messages. Its build uses a bundled `protoc`,
which exists for x86-64 and 64-bit Arm Linux.
