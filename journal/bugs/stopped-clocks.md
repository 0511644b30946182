# Given-up nodes whose clocks stood still served again

**Found by** our own reading, before 0.3.0, which left it to the operator. The round's opening check of the operator's tools showed it on real processes.

**How it showed.** Two nodes had suspended the third, and lost power. `recover` went on with the third. The two booted with clocks that had stood still, gave a stale
read, and acknowledged a put that was lost.

**Cause.** Beside a dead node, the others noted the time on their disks, so that a quick reboot of all need not wait for it. After a reboot only the machine's clock
says how long ago that was.

**Fix.** The note on the disk is gone. Only the witness can show that an absence was brief, and it doesn't outlive a reboot. Asking a peer for the time had
covered one wrong clock, and can't cover two.

**Cost.** If all running members of a range reboot together beside a dead node, the range waits until that node is back or an empty one has its name. In a cluster of four, that
holds for any dead node until it is forgotten. Reboots in turn don't wait. Two stories asked for service there, and now assert the refusal and the way out. An idle cluster no longer
writes a checkpoint every 5 s beside a dead node, and the simulator's `never quiet` has lost that exception.

**Why that wait stays.** Take two histories, in both of which n1 and n2 have suspended n3, and lose power.

| | Meanwhile | n1 and n2 boot, and |
|---|---|---|
| First | Nothing happens. n3 is dead | Their clocks show a second more |
| Second | n3 returns, `recover` goes on with it, and it takes writes. Then it is cut off, or dies | Their clocks, which stood still, show a second more |

Both have the same disks, clocks and messages. To serve in the first is to give stale reads in the second, as 0.3.0 did. Three ways out were considered:

- That `recover` refuses a suspended survivor. n3 never learns of its suspension, and it is the last copy.
- That the operator vouches for running clocks. That was the bug.
- That the nodes trust a clock which the kernel calls synchronised. That rests every promise on a time server that we can't check.

`cases/two-reboots-beside-long-dead-node.py` shows the wait.

**Test.** `given_up_nodes_whose_clocks_both_stood_still_take_no_silence_for_permission` in the stories' `long_absences.rs`.
