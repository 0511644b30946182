# One dead connection was never noticed

**Found by** the round's opening check of replication.

**How it showed.** The packets of one established connection between two nodes were lost. Puts through that node got 504, and wide scans
503 on every node, for the 15 minutes that the kernel retries. The status was healthy.

**The cause.** Only the control lane had a timeout. On the other two, a sender can't use one: to its kernel, a receiver that holds back
looks dead. The receiver did probe, slowly, but when its end failed it told nobody, trusting the sender to notice.

**The fix.** The receiver probes each lane after a second of silence, and gives it up after five. It never sends, so holding back
doesn't touch that timeout. It then closes that peer's other lanes, so the sender makes all three anew. This works for senders of earlier releases too.

**What was rejected.** Counting each lane's bytes in pongs. It would also see through a proxy that acknowledges and then loses bytes, but
it needs both ends upgraded, and a rule for telling a slow link from a dead one.

**The cost.** One empty packet a second, and its answer, on each idle lane.

**Test.** `a_lane_whose_packets_are_all_lost_ends_the_others_from_that_peer`.
