# During an upgrade, `recover` leaves a moved value with no name

**Found by** the round's check of the fixes to `recover`.

**How it showed.** An upgraded survivor had kept a moved value, and the command was sent to a node of 0.7.0. It said that no copy of the value was left, and exited with 0. A second run found nothing to recover. The command of 0.7.0 does the same with upgraded nodes. With nodes of 0.7.0 alone, the value gets its new name.

**Cause.** A node no longer gives names as it forces a range. The command does that afterwards, but only for survivors whose replicas' states have a format, and a node of 0.7.0 drops that field as it passes them on.

**Fix.** If no survivor shows a format, the command asks each at its own address, or else goes by the status. If one is upgraded, it refuses, and names that node.

**What is left.** The command of 0.7.0 gives no names on upgraded nodes. They keep the values, and the new command finds them later.

**Test.** By hand, beside release 0.7.0.

**Cost.** None once the asked node is upgraded.
