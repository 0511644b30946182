# On slow links, the client takes a healthy node for silent

**Found by** the round's first check of clients.

**How it showed.** The client had a link of 8 Mbit/s to each node, each with a queue of one second, as a tunnel has. `put` of 17 MiB failed with "the node fell silent", and `cp -r` of twelve files of 2 MB stopped after one. At 4 Mbit/s `get` failed too. All passed when the three links were one, and `put` and `get` did with a queue of 0.1 s.

**Cause.** A probe waits in the queue behind the client's own transfer, while the idle nodes answer at once. So `probe` in `client/src/watch.rs` marks the node as silent, and `until_gone` ends the transfer, though its bytes still move.

**Fix.** A probe alone ends a long transfer only once the node has been silent, and the upload has stood still, for 4 s. A node that its peers name as missing, or that has lost the lead, is still left at once.

**Cost.** A download, or an upload of over 16 MiB, leaves a dead machine 4 s later.

**Tests.** `a_node_whose_probes_wait_behind_an_upload_is_not_left`.

**It first slowed failovers.** Any answer that had begun counted as a transfer, so a plain get waited 4.7 s for a dead node, not 0.65. The round's check of the fixes found that.
A get that arrives whole now leaves its first node at once, and is patient only in later attempts: `a_get_leaves_a_node_that_falls_silent_amid_its_answer_in_time`.
