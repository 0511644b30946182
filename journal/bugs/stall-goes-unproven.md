# A leader whose disk stalled kept its ranges until the stall ended

**Found by** `disks_that_stall_in_turn_add_little_to_any_put`, once another change had shifted its schedule. A put took 520 ms.

**Cause.** A node hands over once other disks have outrun its own. It saw that only in its replicas' logs. Here the stall began as it followed, and the first few entries filled its disk's window.
The later ones waited in the inbox, with the news that they had committed. Its own ranges' writes waited for admission, and so were never proposed.

**Fix.** An append in the inbox whose commit index is beyond what the replica has synced proves it too. A saturated disk always has such appends, so they count only if it was not saturated before.

This was once undone, as a suspect when [saves failed on saturated disks](saturated-cluster-fails-saves.md). That had other causes.

**Test.** That story was an expected failure. Only some schedules show it, so another change may hide it.
