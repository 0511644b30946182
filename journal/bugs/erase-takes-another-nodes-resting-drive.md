# `init --erase` wiped another running node's drive while that was away

**Found by** the round's opening check of storage. The second node's settings listed the path by mistake, and a lone node lost about 280 of 400 values.

**Cause.** The command knew others' drives only by the lock on them, which a node gives up after a fault. [An earlier fix](erase-takes-a-resting-drive.md) covered only a node's own settings.

**Fix.** A node also locks an empty file beside its witness, from its first job on a drive until it lets that drive go. Keeping the drive's own lock would have kept a failed disk from being unmounted. Going by the witness alone would have refused a drive that the node has emptied and let go.

**Cost.** A container that doesn't share the machine's witness directory has only the drive's own lock.

**Test.** `a_running_nodes_drive_is_not_erased_while_it_is_away`.
