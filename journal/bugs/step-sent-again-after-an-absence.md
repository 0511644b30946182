# A node that had been away sent a prefix delete's step again

**Found by** the simulator: seed 151622 on `f08df6b`.

**How it showed.** A node had passed a step to the leader, and was then frozen for 12 s. The step applied, its keys were written again, and the leader restarted. At the thaw the node found its
call lost, and sent it again. That run's receipts lasted 3 s, so the step deleted the new keys.

**Cause.** A put asks before each try whether its node has been away. A step asked only before the first, and was then held only by its expiry of 15 s.
Real receipts last 335 s, which is no setting. So we know of no way for real nodes to show it: the second try finds the receipt, or has expired.

**Fix.** A step asks before each try too.

**Cost.** Such a step gets 504, where it might have got its first answer.

**What is left.** In runs with such short receipts, a freeze of under 10 s could do the same, as that is no absence. No seed has shown it.

**Test.** `a_node_that_was_away_does_not_send_a_step_again`.
