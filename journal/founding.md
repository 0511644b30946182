# Founding a cluster, and telling a new node from an emptied one

## The problem

A node whose disk was replaced has the same settings as on its first day. If it founds a cluster again, or takes itself
for a first-time member with an empty log, acknowledged writes are lost. No operator should have to say which it is.

## Options

| Option | Why not |
|---|---|
| A flag for the first start | It stays in the file, and is wrong on the day that the disk is replaced |
| An `init` command | Safe, but one more step, and it still has to check that no founder has run |
| A majority of founders agrees | Two emptied founders would found a second cluster while the third is cut off |
| **Every founder says, in one round, that it has never run** | All must be up once. Chosen |

The founder whose name sorts first fixes the genesis. It names each founder's boot, which is drawn anew at each start,
so the genesis can be stored and served for ever: only the very process that confirmed can use it.

## Crashes in the middle

A node opens its storage, checkpoints its ranges, and stores its identity, in that order, before it sends or answers
anything. So a folder without a cluster in its identity has never run, and whatever else it holds is thrown away.

- The first founder dies before storing its identity: nobody has seen the genesis, and founding starts over.
- It dies afterwards: it has the ranges, and serves the genesis when it is back.
- Another founder dies before it has stored its own: it returns with a new boot, as an emptied node.

The first version stored the identity before the ranges' first checkpoint. Had every founder died in those few
milliseconds, the cluster would have had members and no ranges. We found that by reading, not by a test.

If all the founders of a larger cluster are emptied together, only a call from another member tells them of it. A node
asks whoever has called it a member, but founders that hear from nobody in time found a new cluster. It has a new id, so
the two refuse each other.

## Two processes with one name

A node that has moved looks like an impostor until its old address is tried. So a peer that is greeted from a new address
calls the old one. If the same name answers there with another boot, the process that has run for less time is told to
exit. Without that order, two peers with different address books could each turn away a different one.
