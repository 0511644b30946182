# Only its log says that a node is set apart

**Found by** a later check of the fixes to folders and rescues. It came with [setting a rescued folder apart](rescued-folder-meets-cluster.md).

**How it shows.** After `recover` on a written-off folder, that command and `status` both advised starting the lost nodes with empty folders. In a rescue those are the real nodes.
Beside a real survivor they never join, until `set-apart` is deleted.

**The cause.** Only the host knows of the file, and no answer carries it.

**The fix.** No node is set apart any more. [A rescued folder](rescued-folder-meets-cluster.md) is a cluster of its own, so the advice to start empty nodes beside it is right.
