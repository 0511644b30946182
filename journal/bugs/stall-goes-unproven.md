# A leader whose disk stalled kept its ranges until the stall ended (open)

**Found by** `disks_that_stall_in_turn_add_little_to_any_put`, once another change had shifted its schedule. A put took 520 ms.

**Cause.** A node hands over once other disks have outrun its own. It saw that only in its replicas' logs. Here the stall began as it followed, and the first few entries filled its disk's window.
The later ones waited in the inbox, with the news that they had committed. Its own ranges' writes waited for admission, and so were never proposed.

**Tried, and undone.** An append in the inbox whose commit index is beyond what the replica has synced proved it too. But a disk that is merely saturated has such appends as well, and [saves then failed](saturated-cluster-fails-saves.md).

**Test.** That story is expected to fail. Only some schedules show it, so another change may hide it again.
