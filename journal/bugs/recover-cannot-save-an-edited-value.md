# `recover` can't save a moved value that has been edited

**Found by** seed 1058 of the simulator.

**How it showed.** Two moved values had been appended to, and their names were taken. `recover` kept them, and failed with "moved values may still have no name", each time.

**Cause.** The command compares the bytes with the item's fingerprint. That of an item with a tail is not the checksum of its bytes.

**Fix.** The node answers with the fingerprint of the value that it has read. It also goes by that to tell whether an earlier try has given the value a name.

**Test.** `an_edited_value_whose_names_are_both_taken_is_saved`.

**Cost.** None.
