# On slow links, the client takes a healthy node for silent

**Found by** the round's first check of clients.

**How it showed.** The client had a link of 8 Mbit/s to each node, each with a queue of one second, as a tunnel has. `put` of 17 MiB failed with "the node fell silent", and `cp -r` of twelve files of 2 MB stopped after one. At 4 Mbit/s `get` failed too. All passed when the three links were one, and `put` and `get` did with a queue of 0.1 s.

**Cause.** A probe waits in the queue behind the client's own transfer, while the idle nodes answer at once. So `probe` in `client/src/watch.rs` marks the node as silent, and `until_gone` ends the transfer, though its bytes still move.

**Open.** `cases/own-upload-makes-a-node-seem-silent.py` shows it.
