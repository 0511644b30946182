# `recover` gave up nodes that had answered it with an error

**Found by** a later check of the operator's tools. Release 0.3.0 had no such guard.

**How it showed.** Two nodes were cut off from their peers, but not from the command. With a stored admin key, or once their certificates had expired, `recover` gave them up.
They went on serving: reads were stale, and an acknowledged put was lost.

**The cause.** The guard asked each lost node who it was, and took any error for "stopped". A node that is cut off answers stored keys with 503, so it missed just the nodes that it was for.

**The fix.** The burden is the other way round. Whatever answers `/healthz` as a node does, or fails TLS, counts as the lost node until it proves to be another node or another cluster's.
A proxy's own error still counts as silence.

**A fix that fell short.** It waited 3 s, and a node whose connections are all in use answers 429 after 3.04 s. A later check of this fix so lost another put. It now waits out the ten seconds in which an answer begins.

**That fell short too,** as a later check of the fixes to folders and rescues found, with another lost put. Behind 6,000 waiting clients the 429 took 17 s, and a node with few file handles
closed the probe's connection unread. The command now keeps asking during the 65 s that it waits anyway, and lets an answer take all of that time.
A node that answers no probe in that time still looks like one that is paused, or like a tunnel with nothing behind it. `recover` must work beside those.

**The cost.** Each run takes 11 s if a lost node's address takes connections and says nothing. A stranger that speaks other TLS at a lost node's address holds `recover` up until it is stopped. The message names the address.

**Tests.** `crates/cli/tests/cluster/recover_guard.rs`.
