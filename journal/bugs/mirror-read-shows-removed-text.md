# A mirror's read showed text that edits had removed

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A key for `public/` got a line that only a draft under `private/` had ever had.

**Cause.** A copy keeps its source's tail, and the read sent the item as it is stored. It did so even when it had no room for the value.

**Fix.** No tail leaves the node, nor a base's checksum. An edited value goes as a new delta from its base, which the target used to make for itself.

**Cost.** The source reads the value and its base for each edited key that is mirrored.

**Tests.** `a_mirror_s_read_has_no_text_that_edits_removed`.
