# A folder that was rescued by the manual had the real nodes written off

**Found by** a later check of the operator's tools.

**How it showed.** To get at writes that only a written-off folder has, the manual said to delete its file, start it where no node can reach it, run `recover`, and back it up. It called a later meeting harmless.
When the two met, all five nodes were written off, in 12 of 12 runs. In 2 of them, 18 and 11 acknowledged keys were missing or old afterwards.

**The cause.** That `recover` takes all of the folder's ranges to a later era, and the real replicas yield to it. Once the file was deleted, nothing said that the folder had been written off.

**The first fix, in 0.4.0.** A second file outlasts the mark, until placement has answered the node. If a range is recovered with no other survivor before then, that file first becomes `set-apart`. Such a node serves clients,
and makes and takes no connection to a peer.

| Other option | Verdict |
|---|---|
| Do so whatever the number of survivors | Real nodes whose files were deleted may need a `recover` before placement runs again, and would all be cut off from each other |
| Give the folder a new cluster id | A running node and the command both hold the old one. With several survivors, all would have to change it at once |
| Refuse that `recover` | The writes could not be had at all |

**The cost.** A real node that is the only survivor before it has been accepted again takes no joiner, until its operator deletes `set-apart` and restarts it. Its log says so.

**What that left.** A `recover` with several survivors set none apart, and a cluster of five or more needs empty nodes beside the folder. When that side met the cluster,
two real nodes were written off, and none of 21 keys was served.

**The fix.** The table's objection to a new cluster id holds only for a running node. So `oncekv rescue` draws a new cluster id and folder id while the node is stopped, and
empty nodes then join that id. `recover` refuses a folder that has the second file. Setting apart, and its hooks in every connection, are deleted.
A rescued node still calls its old peers' addresses, and an empty node there might join it. At first an empty node only preferred a member at its own configured addresses.
A later check cut it off from those: it joined the rescued cluster, and served stale values at its real address. So a rescued charter is marked, and is joined only if every configured address leads to it.

**Tests.** `a_rescued_folder_never_reaches_its_old_cluster_nor_does_an_empty_node_beside_it` and `no_range_is_recovered_on_a_folder_that_was_written_off`, in `crates/host/tests/cluster/names.rs`.
