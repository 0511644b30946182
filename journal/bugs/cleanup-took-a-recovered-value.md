# After `recover`, cleanup destroyed a large value that had survived whole

**Found by** the second check of the operator's tools.

**How it showed.** An object was completed while one node of its pieces' range was down, and the other two were then lost. After `recover` it
read back whole, and its upload was listed as open. An abort, or the sweep a day later, deleted its pieces.

**Cause.** The bundle's record had gone back to `Open`, while the manifest's range had lost nothing. Three places deleted an open bundle with no
look at its key, since "it has never been a value". Release 0.2.0's collector had still looked.

**Fix.** All three go through `end_open`, which looks at the key, and settles the bundle if it is the value there. A plain put whose survivor had missed only its seal lost its pieces too, with no abort.
The reverse case is mended too: a manifest that comes back finds its record's wait over and its last readers fixed, so the collector restarts that wait.

A record that is [lost altogether](lost-record-took-its-pieces.md) needed another fix.

**Cost.** One lookup for each put or upload that is given up.

**Tests.** `a_value_whose_record_is_open_again_outlives_every_kind_of_cleanup`, `a_value_that_has_come_back_waits_for_its_new_readers`.
