# `recover` saves a moved value as an empty file, and then drops it

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A survivor had kept a moved document, and both its names were taken. `recover` said that it was in `oncekv-recovered-VERSION`, and exited with 0. The file was empty, and the node had dropped the only copy.

**Cause.** `StrayStep::Read` is answered with `Response::Found`. `/v1/maintenance` sends that as JSON, which leaves out a `Value`'s bytes. The command doesn't compare them with the fingerprint. The simulator sends no JSON, so its stories pass.

**Fix.** The bytes have an answer of their own, which is not JSON. The command compares them with the fingerprint before it saves and drops the value.

**Test.** `recover_saves_moved_values_whose_names_are_taken_and_no_purge_takes_their_pieces_first`.

**Cost.** None.
