# Restoring a history through its key

## The problem

A restore makes a kept version by putting it, and then replacing it. So it displaces the key's value even where it has no right to. Seven bugs of release 0.5.0 came from
deciding that archive by archive, by guesses: that a restored value was left by an interruption, that a value would follow, that no version would.

## Options

| Option | Why not, or why |
|---|---|
| A command that inserts a version into a history | A version's place is the stamp of its replacement, and catch-up and searches take new versions to come first. It needs a new format, and changes to both |
| Read a chain's archives side by side | Backups are cut into different parts. A file that follows 10,000 parts would be read 10,000 times |
| Spool all histories first | `TMPDIR` would need room for all of them |
| **Tell each replay what the rest of the chain does to its key** | Chosen. The listings say whether a value or a delete follows. The check that reads every archive first finds the values that would come too early, and those are put in a second reading |

## Interruptions

A replay that is cut short leaves an old version as the key's value. That looks just like an older backup's value. A note of the restore that was begun doesn't tell them apart:
restore Monday, interrupt Tuesday with `--keep-existing`, and its second run replaces all of Monday's values. So the key itself carries the sign: a marker with a reserved id, written before
the replay and destroyed after it. Only a replay whose options would not let it replace a restored value needs one.

## Cost

One more write and one more scan for each key with kept versions, in a restore without `--overwrite`. A standby's versions are scanned twice. An archive with a deferred value is read a third time.
