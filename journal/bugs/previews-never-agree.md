# `recover` refused its own code at an emptied node

**Found by** a rerun of a script that loses three of four disks. Three previews in a row had 31, 36 and 39 ranges, so no code held.

**Cause.** The asked node had started empty, and knew no route for the ranges that had no survivor. Each preview's probes taught it one more for each gap.

**Fix.** A node with gaps in its routes fills them from each node that the preview asks.

**Test.** `two_previews_at_an_emptied_node_agree`, seen to fail.
