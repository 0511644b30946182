# An admin's `--once` didn't accept the rules of a running mirror

**Found by** the round's check of the last fixes to copies.

**How it showed.** An `owner`'s mirror had brought a shorter history rule, and was still running. An admin's `--once` succeeded, but in some runs the owner's promotion still failed.

**Cause.** Only the process that leads the rounds writes the settings, and that is the one with the least random id.

**Open.** See `cases/admin-s-run-beside-an-owner-s-mirror.py`.
