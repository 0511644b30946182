# An import that left objects out unlocked its bucket

**Found by** a test of the documented cutover, before any release had [the command](../import.md).

**How it showed.** The last import was run without `--overwrite`, left a changed object as it was, and exited with 1. A client then wrote another key, and every further import was refused. The stale object stayed for good.

**Cause.** It promoted the bucket whenever it had gone through the listing, as a restore does. But a restore can be run again among other keys, and an import can't.

**Fix.** It promotes only if nothing is left out. Otherwise it names the command that accepts the rest.
