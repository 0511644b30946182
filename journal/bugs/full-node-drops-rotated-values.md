# A full node dropped values that had moved out of keys which were put again

**Found by** the round's fourth check of [the fix for copied keys](full-node-trades-originals-for-copies.md), which made it far worse.

**How it showed.** A small node is away while 4,000 keys are copied and moved, and their old names are put again. It has no room to catch up, and the two others are lost. After `recover`, up to 2,120
values are under no key, and up to 679 of those are unnamed. Before that fix, up to 11 were.

**Cause.** A holder that had been put again kept its row, so the key that took its blob was left out. The comparison then gave the holder its new item, which freed the blob.

**Fix.** The hand-over notes the holders of each key that got no row. The comparison gives those no new item, and the copy counts as partial. It needed room for the new key in any case.
Each later copy decides anew.

**Cost.** A short index keeps such values until it has room, or their new keys are deleted. It also keeps those holders' names in memory during the copy.

**Not covered,** by reading. A holder that is gone is still removed, as that is what makes room, even if its new key is much longer or beyond a split. A new key that has a row here already gets its value
by a fetch. In each case the node lacks the value for a time, as it lacks any that it has missed.

In one run of the check's script with the fix, 205 values were under no key and 65 old names were absent. `recover` named a key of each of the 205. That was not traced. Probably their new keys got rows
but no values in the comparison, and the next copy then replaced their holders. Handing a blob on to a row that is there would close that, but a small value would then enlarge a short index. It was not tried.

[A later fix](full-node-drops-renamed-values.md) has replaced this one, and covers those cases within a range.

**Tests.** `a_follower_with_no_room_for_missed_rotations_keeps_their_keys_and_values` fails without the fix, for an old name that is absent. There the values survive under their copies' names.
`a_follower_with_no_room_for_missed_rotations_catches_up_once_keys_are_deleted` passes either way: it shows that the wait ends.
