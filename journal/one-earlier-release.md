# Working beside one earlier release

**The problem.** Release 0.4.0 could run beside 0.2.0 and 0.3.0. That took about forty checks of the format, and 103 of the 277 bug entries named one of those
releases or `finish-upgrade`. Six known ways to lose a write or apply one twice needed a running node of 0.3.0. None had a fix, since that release lets anyone in
and heeds nothing that was added later.

## The options

| Option | Why, or why not |
|---|---|
| Keep the window, and go on emulating | Each fix had to be shaped around what 0.3.0 ignores, and the six stay |
| Refuse every folder from before format 4, as TigerBeetle names its oldest release | It deletes `format1` too, about 1,500 lines more. But a user with a folder of 0.1.0 would have to find and run an old binary. Stored data must open |
| **Link only in format 4 or later, and raise old folders at a full stop** | Chosen. Readers of old rows stay, and everything that only served a *running* old node goes |

## How a folder is raised

Nothing is converted: formats 3 and 4 only added things. But there were three traps.

1. **A lone folder needs its step before the seal.** An empty lineage begins at the root, as that of every cluster that grew before format 4 does. So an old copy from when the
   cluster had one node would pass for its history. Whether a folder is alone is known only once the node has opened, and opening may already write tables of format 4.
   So there are two writes: the first *requires* format 4, which bars the old release, and the second takes the step and makes the format active.
2. **No folder is raised while a peer answers in an older format.** Otherwise an operator who upgrades node by node, as before, would strand the first node. The probe asks the
   configured addresses and those in the index, which is opened read-only for that. It goes by the peer's *format*, so an unfinished 0.4.0 counts too.
3. **Unranked folders stay unranked.** A raised folder is not confirmed, since nothing shows that it was a member at any given time.

An unsealed lineage that is not empty is kept. To replace it with the root was simpler, and would let in a member that had dropped its own. But it would also join a lone
copy that has grown with the real cluster. Turning a member away costs a refill, and joining two histories costs writes.

A node of an older format that calls is told to exit. To refuse it quietly was considered, since one wrongly raised node can so stop its old fellows. But two
replaced machines of 0.3.0 would then serve each other's stale data, which was the worst of the six.

One piece of old behaviour stays, as it is about old *data*: 0.1.0 and 0.2.0 left no mark of a `forget`. So a folder's first run after format 2 treats unheard names as hearsay.

## What went wrong

- The commands refuse a cluster in an older format. The first version took the highest format in the status, which is zero while a new placement has had no report.
  It so refused real clusters for a moment after an election. It now looks only at nodes that are up.
- The client's `Told` state served nodes of 0.3.0. Its first question to an address stays, since any other server ignores the cluster's id too.

## How it is checked

`cargo xtask releases` upgrades the real 0.4.0 under load, and kills and raises 0.1.0 and 0.3.0. An upgrade touches few messages, so it also runs a soak in which each node
takes turns in the two releases. Any message, entry or record of format 5 then meets a release that can't read it.

**Deleted:** unsealed lineages and the records that stood in for them, judging an old placement's status again, the commands' search for an upgraded node, `verify`'s download of large values,
the backup's search for part boundaries, `heedless`, the switches for annexes and wide parity, and three cases.
