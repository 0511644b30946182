# A reboot waited for a node that should have lost its vote

**Found by** the round's opening check of replication and requests.

**How it showed.** In two ways, a reboot over a minute after another node's loss stopped ranges until that node was back. In one, the lost node's disk had stalled, and its process
stayed up. In the other, a survivor's process had restarted meanwhile.

**Cause.** Suspension and parking went by silence, as each process had counted it since its own start. A stalled node answers pings, but no inquiry, since that answer waits for a sync.
And a restarted leader began its 50 s again.

**Fix.** A node is absent while it is not able: silent or stalled. Pongs name the peers that their sender has found absent, and for how long. A node takes such a count only for a
peer that it has found absent itself, for 1.6 s, and has not seen able since it began to ping it. So one broken link suspends nobody.

With that, 2 of 1,500 random runs still waited. A stalled node counted towards the majority that a split needs, so one was proposed while the parked node was away, and its new range began in doubt.
A split now needs a majority that is able.

Heartbeat replies could have carried the count, but only towards a leader. It would then be lost when both survivors restart in turn.

**Cost.** A disk that stalls for 50 s now costs its vote, so that the range needs both others until it works again. The field is optional, and 0.3.0 skips it. Safety doesn't rest on the count.

**Tests.** `a_reboot_does_not_wait_for_a_disk_that_has_stalled` and `restarts_of_the_others_do_not_put_off_a_suspension` in the stories' `reboots.rs`, and `no_split_is_proposed_while_a_member_reboots_beside_a_stalled_disk` in `reshaping.rs`. Random outages now reboot a node
beside a stalled one too.
