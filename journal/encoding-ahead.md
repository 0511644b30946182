# Encoding a put before it is forwarded

## The problem

S3 clients and load balancers send a save to any node, so two in three were forwarded whole. An autosave of 40 KB then moved 29 to 33 KB
between three nodes, where its stored form has under 3 KB. Between zones that can be the largest part of the bill. The goal was 6 KB.

## Options

| Option | Verdict |
|---|---|
| Redirect the client to the leader | Not built. It sends the value twice, and across zones the second time. Nor do S3's SDKs all follow |
| Compress for the trip, and let the leader make the delta | Not built. About 11 KB, and compressing 40 KB takes more CPU than all the rest of a save's coding |
| A node with no replica relays the write through the replica in its zone | Not built. If the relay dies, nobody can say whether the leader got the attempt, so the save ends unknown |
| **A follower encodes, and the leader checks. A node with no replica asks its zone's for the stored form, and forwards that itself** | Kept. The question changes nothing, so any failure just sends the value whole |

## What the leader checks

It takes a delta on the terms of its own: the base is the key's, is intact here, is not being replaced, and has reached all members. Otherwise it refuses, and the
value comes whole in a new attempt. That costs a second round trip, so the follower doesn't try while its log has an unapplied write to the key, or a voter is down.

The leader doesn't decode the blob. The follower has, and has compared the result, as the leader would.

## Figures

Three nodes in memory, 2,000 drafts, 256 saves at a time through S3. One run each, on a busy machine. The bytes are those that the peer ports received.

| For one operation | Before | After |
|---|---|---|
| Bytes between nodes | 28,900 | 6,240 |
| The nodes' CPU, µs | 838 | 853 |

Two copies of the stored form, with their entries, are most of those bytes. On 32 quiet cores, with 512 saves at a time, 20,000 drafts of the usual text moved 3,600.
With only 2,000 drafts, of source code, they moved about 9,000. A draft's last save is then often still under way, so the next goes whole.

## What it costs

Every replica now wants the bases of all its range's open drafts, and not only the leader. A follower's take only the room that the leaders' leave, so the cache's limit
and the leaders' hits are as before, but the cache fills sooner. A follower reads a missing base only while its disk has operations to spare.
So a cluster whose drafts outgrow both its caches and its disks goes back to forwarding whole values.
