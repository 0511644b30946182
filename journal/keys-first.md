# Keys first

**The problem.** With one machine down, each of its ranges had two voters until it was repaired, which takes hours at 15 TB. Any second failure in that time
stopped every range that the two machines share. Values are nearly all of a range's bytes, and a vote needs only the keys.

| Option | Against |
|---|---|
| Five voters, or two witnesses | More messages and syncs for every healthy put |
| A stand-in with only a log | It can judge no condition, and its log can't last for hours |
| **A stand-in with the keys** | A majority no longer implies a copy, so every rule for removing a member has to be looked at again |

## The first design, and what was wrong with it

The stand-in had a flag. It deferred the old values while exactly one member was suspended, and placement removed that member at `repair.after` as the signal to fetch.
The values came through the loop that repairs damage. A model, five stories and 1,000 seeds passed. Reading it again showed:

- All of a node's ranges got the signal at once. So placement's limits on copies, its estimate and `repair pause` had no hold on hours of fetching.
- A node that returned a minute into its repair had lost all its replicas.
- A fetched value is in no journal. The flag went before a checkpoint, so a power cut could undo a copy after the other had been erased. The model had made each step durable.
- With `repair.after` under 50 s, or a dead node drained, there was no stand-in at all.
- The repair loop passes one chunk a tick when it finds nothing. A range with no source would have kept it from damage for hours.

## The design

Every repair in format 5 has two steps, with an order for each. `StandIn` takes no copy slot. `Fill` takes one, as the whole move used to. The absent member stays until the fill has
ended. [The protocol](../docs/internals/protocol.md#so-that-a-vote-needs-no-values) has the four rules, and the model loses a value without each.

- **No shortcut for small ranges.** An ordinary move would save a second there, but the simulator's ranges are all small, and would never have met the new path.
- **A stand-in takes a delta without its base.** Each is then on two disks, though not the same two. Fetching the base first would make a repair out of the first save of every draft.
- **A value that is lost for good doesn't hold the fill.** Keeping the mark would be safer still, but would hold a copy slot of the leader for ever, and two such ranges would stop all its repairs.
- **The system range gets a whole copy.** It is small, and its members read it straight from their disks.
- **A member that returns gets its vote only once it takes entries.** Four voters of which one is copying tolerate no failure.
- **`recover` goes on from the latest log, even a stand-in's,** and borrows the values. At first it removed a key that was overwritten between the death and the stand-in's copy, where the
  stale survivor alone would have kept the older value. It now falls back to that.

## What the simulator found

- With `repair.after` shorter than the suspension, a stand-in became a fourth voter beside a stalled one. When it rebooted, its doubt waited for the stalled node, and the other two were no majority.
  It now waits for the suspension.
- Placement removed no surplus member beside one that was down, and gave no further order to a leader whose copy slots were taken. Before stand-ins, neither state had lasted.
- A node that runs placement and stops cleanly told its successor nothing, and got stand-ins. A stopping node now reports at each tick.

## Many keys

Each missing value is a row in the list of damaged ones, and each that is fetched leaves a deleted row. Every heartbeat searches that list while any value on the node is missing, so it would
have passed up to a million deleted rows, on the loop. `storage/index/intact.rs` remembers where a search has found nothing.

One node copied 2.5 million keys, or 214 MB, in 12 s, and fetched their tiny values in 28 s, while its pings took at most 78 ms. No run was made without `intact.rs`.

## A random run that found nothing

The first random run for stand-ins passed 200 of 200 seeds with a fill that gave up every value at once. Its failures came so fast that ranges mostly had no majority, and it lost a random disk at the end.
It now waits for a majority before most failures, and loses a holder of the rarest of three values. That planted bug then failed 2 of 50 seeds.

Neither the model nor the stories had moves, which were built at the same time. A copy dropped a moved value with its old key, so "on two members' disks" didn't last. `recovery/moved.rs` mends that.
