# Damage to the index made a node panic at every start

**Found by** the round's opening run of seeds (9507166), and then shown on real processes.

**How it showed.** 40 KB of one node's index were zeroed, where it says whose one document's blocks are. A client destroyed a version of that
document, or copied it. The node panicked with "is held twice" or "was not held", at 15 starts of 15, and never salvaged. A single node took the store with it.

**Cause.** The methods of `Items` could not fail. A failed look for a blob's owners was noted for the next flush, and answered "no owners". So the blocks
were freed once for each version, and the accounts panicked before that flush. Each start applied the same entry again. `Mender` had a second such note.

**Fix.** Every change to a record returns the lookup's error, and both notes are gone. The node stops applying, salvages, and applies the entry again from its log.
A read that meets damage beyond the parity also leaves `index/NUMBER.damaged`, beside which the index doesn't open. So the next start salvages, however this run ends.

A search for other reads whose failure is dropped found one that mattered: a leader that could not look a key up took it for absent, and logged an earlier date for a put
that changed only tags. That fails too now. The others only choose whether a write waits, and the entry meets the error again when it is applied.

| Option | Verdict |
|---|---|
| Leave the accounts alone once a lookup has failed | It ends these two panics, but the rest of the entry still runs on made-up answers |
| Only the mark | The node would still panic once, and need its supervisor |

**Cost.** None on the path of a put but for a `Result`. Release 0.7.0 ignores the mark.

**Tests.** `a_change_that_cannot_look_up_a_blobs_owners_fails_and_is_made_again_after_the_next_start` and `an_index_in_which_a_read_has_met_damage_opens_only_after_a_salvage`.
