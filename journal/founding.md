# Founding a cluster, and telling a new node from an emptied one

## The problem

A node whose disk was replaced has the same settings as on its first day. If it founds a cluster again, or takes itself
for a first-time member with an empty log, acknowledged writes are lost. No operator should have to say which it is.

## Options

| Option | Why not |
|---|---|
| A flag for the first start | It stays in the file, and is wrong on the day that the disk is replaced |
| A majority of founders agrees | Two emptied founders would found a second cluster while the third is cut off |
| Every founder says, in one round, that it has never run | The first release. With all founders' disks unmounted, they made an empty cluster and answered 404 for acknowledged keys |
| **That, and `oncekv init` marks each founder's folder** | One more step, and all must be up once. Chosen |

We had turned `init` down as one step too many. But nothing on an empty folder can tell a first day from a missing disk,
so only an operator can. The mark is in the folder, not the settings, and goes when the folder enters a cluster.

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

If all the founders of a larger cluster are emptied together, only a call from another member tells them of it. So a node
also asks whoever has called it a member.

## All nodes at new addresses

A node used to ask its configured addresses until one member answered, and left the rest to placement. Nodes could then
pair off, with no majority of the system range in any pair. Now a node asks again while links fail, the asked node notes
the caller's address, and the caller checks each address that it is told of before it uses it.

## Two processes with one name

A node that has moved looks like an impostor until its old address is tried. So a peer that is greeted from a new address
calls the old one. If the same name answers there with another boot, the process that has run for less time is told to
exit. Without that order, two peers with different address books could each turn away a different one.
