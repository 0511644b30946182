# A chain that was interrupted and run again left a value in its history twice

**Who found it.** The round's check of the last fixes to restores. It was a regression of [another fix](restore-moves-a-kept-version.md).

**How it showed.** `restore CHAIN --overwrite` was killed, and run again. Keys had [3, 2, 1, 3] or [3, 3] where the source had [3, 2, 1].

**Cause.** A replay takes the value away to put older versions beneath it, and only its process remembered that. The next took the value for a version that the cluster had kept, and made a copy.
It also left out the older versions, since a later one was there. That part was older.

**Fix.** If the cluster's note says that this chain was begun and not finished, a replay knows such a value by its place: it has the id of the backup's value, and all above it are restored versions that the backup keeps.

**Not done.** A time in the note would tell it exactly, but is one more stored field.

**Cost.** An older backup of the same chain, restored over the value, leaves the same history. If the whole chain is then interrupted and run again, that version moves to the top, where one run would have made a copy.
A displaced value that was itself a copy is not recognised, and stays as one more version.

**Test.** `a_chain_that_is_run_again_puts_back_the_value_that_it_had_taken_away`.
