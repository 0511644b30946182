# A full node couldn't catch up on moves

**Found by** the simulator (seed 9002461 of `dfaa8a9a`, and 9509609 of release 0.7.0).

**How it showed.** Three equal nodes were full. One was down while rows of 8 KB were moved. For 90 s it logged that its index had no room. It had about 33 long rows more than its peers, and none of their delete markers.

**Cause.** A copy [frees no moved value](full-node-drops-renamed-values.md) until it holds the row that takes it over, so it adds new names until the index is short. Their old rows should then go.
But under a history rule a key loses nothing until it has all its new versions, and a short index took no new row. So a marker of 100 bytes kept 8 KB.

**Fix.** A copy judges a key by all its changes. If its rows take no more room afterwards, they need none.

**Test.** `a_full_node_catches_up_on_moves_that_replace_long_rows_with_markers`.
