# A leader that was cut off refuses a write as a copy's, after the copy has been unlocked

**Found by** seed 49 of a build of 0.8.0, as "an unlocked prefix refuses a write". It was not tried on the real programs. Nothing is lost, and the write succeeds if it is sent again, but a client takes 409 for final.

| Time | Event |
|---|---|
| 20.8 s | n1 is cut off |
| 22.4 s | The prefix is unlocked. The answer is 204, and names n1 as missing |
| 23.1 s | n1 gets a put, and holds it |
| 25.5 s | The links return. In the turn in which n1 hears from its peers, it refuses the put with 409 `is_copy` |

**Cause.** By reading: `propose_writes` judges by the node's own rules, and a refusal needs no entry. So no majority confirms that the node still leads, or that its rules are current. Batches and prefix deletes are refused in the same way.

**Fix.** Before it gives that refusal, a leader confirms its range as for a read, and must still lead in the same term. Otherwise the write goes to the next leader. That holds for puts, batches and prefix deletes.

**Cost.** One round trip for each write that a copy refuses.

**Test.** `a_leader_that_is_cut_off_calls_no_prefix_a_copy`, seen to fail.
