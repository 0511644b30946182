# A folder was converted beside silent nodes of 0.1.0

**Found by** the round's opening check of backups and upgrades.

**How it showed.** A node was started in a later release while its peers, still in 0.1.0, were paused. It converted its folder, which
0.1.0 then couldn't open. No data was lost.

**The cause.** A peer that took the connection and didn't answer within 5 s counted as stopped.

**The fix.** It counts as running. Only a connection that fails or is closed, or another greeting, shows that no node of 0.1.0 is there. No other fix was tried.

**The cost.** A peer that hangs in the new release holds up a conversion too. A peer that is cut off still looks like a machine that is switched off.

**Test.** `a_peer_that_takes_the_connection_and_stays_silent_may_still_run_the_old_release`.
