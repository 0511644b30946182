# A folder that was rescued by the manual had the real nodes written off

**Found by** a later check of the operator's tools.

**How it showed.** To get at writes that only a written-off folder has, the manual said to delete its file, start it where no node can reach it, run `recover`, and back it up. It called a later meeting harmless.
When the two met, all five nodes were written off, in 12 of 12 runs. In 2 of them, 18 and 11 acknowledged keys were missing or old afterwards.

**The cause.** That `recover` takes all of the folder's ranges to a later era, and the real replicas yield to it. Once the file was deleted, nothing said that the folder had been written off.

**The fix.** A second file outlasts the mark, until placement has answered the node. If a range is recovered with no other survivor before then, that file first becomes `set-apart`. Such a node serves clients,
and makes and takes no connection to a peer.

| Other option | Verdict |
|---|---|
| Do so whatever the number of survivors | Real nodes whose files were deleted may need a `recover` before placement runs again, and would all be cut off from each other |
| Give the folder a new cluster id | A running node and the command both hold the old one. With several survivors, all would have to change it at once |
| Refuse that `recover` | The writes could not be had at all |

**The cost.** A real node that is the only survivor before it has been accepted again takes no joiner, until its operator deletes `set-apart` and restarts it. Its log says so.

**What is left.** A `recover` with several survivors sets none apart. In a cluster of five or more, it needs empty nodes beside the folder. The manual now says to erase them all after the backup.

**Tests.** `a_written_off_folder_that_is_recovered_by_itself_never_reaches_its_cluster` and `one_that_has_been_a_member_again_is_recovered_like_any_other` in `crates/host/tests/cluster/names.rs`.
`nor_does_one_that_is_recovered_beside_an_empty_node` is expected to fail.
