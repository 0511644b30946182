# `repair pause` didn't hold the rebuilding of an absent drive

**Found by** the round's opening check of the operator's tools.

**Cause.** A node gives up its own drives, and only placement knew of the pause.

**Fix.** Placement's answer to each report says so, and the node then waits for a drive however long it is away. A new drive at its path still ends the wait.
At first a node that started while placement was down forgot the pause. It now gives no drive up until placement has answered it.

**Test.** `a_drive_is_waited_for_while_repair_is_paused`.
