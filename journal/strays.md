# Moved values and batches under `recover`

## The problem

[The records of moves](records-of-moves.md) let a node that is behind keep a moved value. Ten fixes later, `recover` still had seven ways to drop one. Each history needed
another rule for which name was right, and a value for which no rule held was freed.

## Options

These were reasoned, not measured.

| Option | Why not, or why |
|---|---|
| More rules in the step that founds a range | That step can write only to its own range. It also needed all lost ranges' logs applied first, which could get a survivor written off |
| A name that no client gave, such as the old one with a suffix | It would keep attributes, but every program that lists a folder would meet a key that nobody wrote |
| The node puts such values back by itself | A node that returns a month later would bring one back with nobody told |
| **The node keeps the value, and the command ends by putting it under a free name, or saving it** | Chosen. All ranges serve by then, so it asks them, and guesses nothing. It can be cut short |

## Wrong guesses

- "Whichever name is free" is not safe for a value from before a save. Its key may have been deleted and put again, and the new name would be a stranger's. It gets its old name or a file.
- One pass at the end was to do. But the pieces of a large value are collected ten seconds after its names are found to lack it, so those get a pass after each range.
- Versions alone were to tell whether a move had arrived. But a restart replays one range after another, and may come to the old name when the new one has been deleted again. The value would
  have come back. So a node remembers the last 50,000 or more versions that batches have brought it (`node/replicas/arrivals.rs`).
- `trail.rs` was to go. It guesses nothing, and still finds the names that a node must have before it frees a value. What went is the choice of names, and the early applying of logs.

## Ended batches

| Option | Why not, or why |
|---|---|
| Keep the decision until all members have the batch | It is lost with the home. And while a range has one, each read and write there looks for an intent |
| Mark the batch's items, and scan for marks | It can't tell which batches had a part in the lost range, and deletes leave no item |
| A list in memory | A power cut ends it, and so does a long absence |
| **A row of the node's own, until the other range has no member that lacks the batch** | Chosen. No copy, split or check has to know of it |

Usually it is a lost node that was behind, and not the survivor. So the note takes the other range's stamp when it is first asked, and a kept copy that has reached that is not torn.
The rows were first among the node's state, where any damage costs the whole index. They have a table of their own.
