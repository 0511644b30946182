# During a salvage no value moved to a drive, and puts failed

**Found by** reading.

**Cause.** Every cold file counted as one that a wrong row may name, and so none was written.

**Fix.** No cold file's name is used twice, so no row from the past names a new one. Blobs now move from the flash's new files into new cold files. Refills and copying still wait.

**Test.** `values_move_to_the_drives_during_a_salvage`.
