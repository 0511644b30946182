# A node freed a moved value, as another's move had replaced its record

**Found by** reading, and then shown by a story.

**How it showed.** While a node was down, one value went from `b` to `d` to `e`, and another then from `b` to `d`. The node copied the ranges of `b` and `d`, and freed the first value, though it lacked `e`.
After the loss of the other two disks, `recover` named `e`, and the value had no name.

**Cause.** Moves between the same two names share [a record](../records-of-moves.md). The node took the later one for its own value's, followed it to `d`, and found that it had that row.
Three pieces of code each followed the records, and each guessed one next move where none named the value's version.

**Fix.** All three use `replicas/trail.rs`, which doesn't guess. Where no record names the version, it takes every record from that name since the value came there, and all that those lead to.
A node keeps the value until it has all of those names, and only the leaders' records can tell it so.

| Option | Verdict |
|---|---|
| A record for each move | Exact, but a program that saves by renaming a temporary key would leave a row for each save |
| Follow the earliest record since the value came | A replaced record is later than it should be, so another may be the earliest |

**Cost.** A node that catches up retains each value that was saved and then moved, for a second or two, even if it has the new name already. `recover` may give such a value its old name beside the later one.

**Left.** If no record names a value's version, only its old name is safe for it. If another value has taken that, `recover` [saves it to a file](recover-drops-moved-values.md).

**Test.** `a_value_keeps_a_name_though_another_has_since_made_the_same_move`, seen to fail. `--missed-moves` now repeats moves, of the same document and of others.
