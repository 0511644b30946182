# Journals that are damaged on most replicas

## The problem

One bit flipped in each node's journal, and all were killed. 240 of 300 acknowledged puts then gave 404, and the status was
healthy. Each node knew that it had lost synced batches, but only logged it. Doubt takes the best remaining log as the floor,
which is right only if some member of every possible majority has forgotten nothing.

## Options

| Option | Verdict |
|---|---|
| Go on, and say in the status that writes may be lost | Clients get wrong answers before anyone reads it |
| Stop whenever two nodes have ever had damage | Damage on one node after the other is within the fault model, and must cost nothing |
| Go on if the sound member was the leader | The other two may have elected one of themselves since, and lost that term as well |
| Stop only the ranges that the lost batches touched | A damaged header doesn't say which those were |
| **Each replica reports a gap until its log has reached a floor, and a majority of gaps stops the range** | Chosen. One flag in an answer that is sent anyway |

## Decisions within it

- **A gap outlasts the doubt.** A replica that has a floor, and has not reached it, still lacks what it lost. If the holder
  then loses its journal too, a review would lower the floor.
- **The store keeps the flag, not the ballot.** Opening a store ends in a checkpoint that voids the journal, before any
  ballot is written. A crash in between must not forget the loss. The price: until all of a node's gaps have closed, a restart
  opens them all again.
- **No new format.** Release 0.2.0 skips the flag, and behaves as it did.
- **An empty disk has no gap.** **Superseded** by [empty majorities](bugs/empty-majority.md). It can't be told from a member that has yet to apply the split which made the range, and
  counting that one would stop a range over a single fault.

## What the model said

Without the rule (`--flaw ignore-gaps`) it loses a committed entry in nine steps. With it, two losses on any replicas pass in
1.1 million states, and in 2.2 million with a review.

Relays and giving way went into the model at the same time. It found no new fault in them. It does find the relay whose
entries were overwritten, in eight steps, when the rule against that is taken out.
