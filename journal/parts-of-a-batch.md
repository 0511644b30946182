# How a survivor knows that it has both parts of a batch

A node keeps a moved value, and a note of each batch across ranges, until the other range's part is safe. It learnt that from leaders, or from a set in memory.
After a kill and the loss of the other replicas, neither was left. `recover` then [brought back 20 of 30 deleted documents](bugs/recover-revives-keys-of-a-complete-survivor.md), and called whole batches torn.

| Option | Why not, or why |
|---|---|
| Compare the two ranges' stamps, as release 0.7.0 did | Stamps of two logs have no order. A leader whose clock was 0.5 s ahead cost a value |
| A checkpoint after each release | Tried. It only shortens the time to about 2 s |
| Store the set of arrivals | A copy of a range brings no arrivals, and each row needs a rule for its end |
| Make stamps causal, by waiting for the clock | It needs the same messages, and delays commits |
| A stamp for each range of the batch | Exact, but a batch may have a thousand ranges |
| **One stamp, the greatest with which any range has prepared or committed the batch** | Chosen |

Each range answers a prepare with its stamp. The commit has the greatest, and each resolution the greater of that and the home's. The record of a move and the note of a batch take it from their entry, as `had_by`.
A complete replica that has reached that stamp has had its part, or still has its intent. It reaches the stamp with its next entry, which as a rule is the batch's own. If clocks differ by more than a sync takes, it may not, and that errs towards keeping the value.

`recover` raises a range's stamps past all that it has lost. So the range keeps `KeptMoves`: how far the kept copy was known to have committed, short of its oldest open intent, whose decision may be gone. It has none if copies were merged, or a value was given up.

A wrong guess was that any entry in the kept copy's log would do. [A deposed leader's last ones](bugs/deposed-survivor-drops-a-moved-value.md) have late stamps, though it lacks the batch.
Another was that the values could simply be released as the range is forced. But the old name's range may apply the move only when it is forced in turn.

A resolution that follows a ruling has no stamp, nor has any entry of format 7. There the set in memory still serves.
