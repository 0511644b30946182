# An interrupted restore keeps a deleted name through every purge

**Found by** the round's second check of the operator's tools.

**How it showed.** `restore --prefix users/ada/diagnosis.pdf --overwrite` was stopped with Ctrl-C. The account was deleted later, and a purge of all keys said OK. The name was still in the index.

**Cause.** A restore among other keys notes its turn under the internal key `restoring` (`http/src/copy/turns.rs`), with its prefix in the clear. Only an overlapping restore, a lock or 256 later turns remove one that was left, and a purge doesn't.

**Open.** `cases/interrupted-restore-keeps-a-name-from-purge.py` shows it.
