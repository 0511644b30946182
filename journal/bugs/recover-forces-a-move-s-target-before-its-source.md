# `recover` loses a moved value unnamed, if the survivor applies the move only as its range is forced (open)

**Found by** `--missed-moves`: seed 7700828 at 20ea50a1 fails with `lost move`.

**How it shows.** A value is moved across ranges. The survivor is killed 3 ms after the leader has applied that, and the other two nodes are lost 27 ms later. After `recover` neither name has the value, and neither is named.

**Likely cause,** from the seed's log. The new name's range is forced first, and has nothing of the move. The survivor applies the move, and retains the value, only when the old name's range is forced. Nothing then gives it back.

**Test.** It has no story yet. The seed changes with any change of schedules.
