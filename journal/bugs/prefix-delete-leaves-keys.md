# A prefix delete left keys that it had passed

**Found by** three parts of the round's opening check, each by itself: those of the core, the clients, and the record of requests.

**How it showed.** With no fault, a put of a new key was acknowledged, an old key of the folder was then still read, and the deletion
said `done` with the old key gone and the new one there. About one deletion in 14 did that, beside six writers.

**Cause.** A step's entry names `found`, the span from its first key to its last, and replicas delete only that. The leader measured it
in its index. A put that entered the log before the step, but was not in that index yet, stayed if it lay outside `found`.

**Fix.** As it proposes, on the loop, the leader widens `found` by every key of the step that its log has written since the index's
position. If the range has changed or the log was trimmed meanwhile, `found` is the whole step.

**Rejected.** Deleting the whole step at apply would make old and new replicas differ during an upgrade. Always proposing the whole
step is right, but has every replica's loop pass over the tombstones of earlier deletes.

**Wrong guess.** The first version took the log's list of entries for complete. It lacks those that have been proposed in this turn, so
the step is now whole in that case too.

**Cost.** The leader looks at the entries of one commit or two for each step. A leader of 0.3.0 has the bug until it is upgraded.

**Test.** The story `a_step_deletes_the_keys_that_entered_the_log_while_its_leader_measured_it`.
