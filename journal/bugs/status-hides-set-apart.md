# Only its log says that a node is set apart

**Found by** a later check of the fixes to folders and rescues. It came with [setting a rescued folder apart](rescued-folder-meets-cluster.md), and is still open for `status`.

**How it shows.** After `recover` on a written-off folder, that command and `status` both advised starting the lost nodes with empty folders. In a rescue those are the real nodes.
Beside a real survivor they never join, until `set-apart` is deleted.

**The cause.** Only the host knows of the file, and no answer carries it.

**What was done.** `recover` now ends by saying that a folder which was written off may be set apart, and that its log tells. For `status` the node's report would need a new field, which was not tried.

**Test.** The case `status-hides-set-apart`, which is expected to fail.
