# Two nodes that rebooted together waited for a third that had long been stopped

**Found by** the round's opening check of the manual's caveats. With eight of nine nodes up, 6 to 8 of 60 keys stayed refused.

**Cause.** After a long absence, a replica wanted every member's word that `recover` had not run.

**Fix.** A member that had long been silent counts as any silent node, if a node answers whose process has run, with no long pause, since this one last took part.
`recover` may not give up a running node, so that one would have heard of it. Each node stores its peers' processes (`node/env/roll/contacts.rs`, format 6), so no clock decides.

**Rejected.** To go only by the quarter of nodes that `recover` needs. Empty nodes under the lost names count towards that, so a lone survivor can have run it.
To compare the peer's start with this disk's last time: clocks that stood still make a new process look old.

**Test.** `two_that_reboot_together_wait_for_a_long_stopped_third_only_if_no_other_node_has_stayed`, seen to fail.
