# `purge` compressed keys that were excepted from compression

**Found by** the round's opening check of storage.

**How it showed.** With `except = ["secrets/"]`, a value of 92,368 bytes under that prefix was stored in 54 after a purge.

**Cause.** A purge stores a value again to be rid of its base or its tail, and did so without asking the settings.

**Fix.** It asks them as a put does.

**Cost.** None. A value that an earlier purge compressed stays so until it is written again.

**Test.** `a_rewrite_compresses_no_key_that_is_excepted`.
