# `recover` saves a moved value as an empty file, and then drops it

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A survivor had kept a moved document, and both its names were taken. `recover` said that it was in `oncekv-recovered-VERSION`, and exited with 0. The file was empty, and the node had dropped the only copy.

**Cause.** `StrayStep::Read` is answered with `Response::Found`. `/v1/maintenance` sends that as JSON, which leaves out a `Value`'s bytes. The command doesn't compare them with the fingerprint. The simulator sends no JSON, so its stories pass.

**Fix.** The bytes have an answer of their own, in parts. The command compares them with the fingerprint before it saves and drops the value.

**Test.** `the_bytes_of_a_nameless_value_reach_the_command`.

**Cost.** None.
