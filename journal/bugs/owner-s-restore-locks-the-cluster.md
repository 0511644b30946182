# An owner's restore could leave the whole cluster locked

**Found by** the round's check of the last fixes to copies.

**How it showed.** An admin had restored a backup, and its increment had a shorter history rule. An `owner` restored that, without `--standby`. The command failed, and all writes got 409 `is_copy`. Neither a second run nor `--promote` helped with that key. Release 0.7.0 ends such a restore.

**Cause.** A restore locks the prefix and installs the rules, and only its unlock asks whether they need an admin.

**Open.** See `cases/owner-s-restore-locks-the-cluster.py`.
