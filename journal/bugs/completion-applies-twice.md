# A repeated completion revived a deleted object

**Found by** the second check of the clients.

**How it showed.** The node that served a completion was killed just after the object's write. The object was deleted or replaced, and the
completion was repeated with no invocation id. The upload became the object again.

**Cause.** The upload's record outlived the write, for up to a day, and nothing said that it had been used.

**Fix.** Within five minutes the completion's own receipt stops it, for any client. For later ones, the first completion leaves a receipt
beside the object before it writes, which expires no later. A completion that finds an earlier one cut short goes on only while that receipt
stands, and otherwise gets 404.

**Rejected.** Noting the object's version: an absent object can be made and deleted again. Noting the time of day: it would trust two nodes'
clocks.

**Cost.** One more small write for each completion. An upload whose completion was cut short before its write, and is not retried within
five minutes, may have to be sent again. So may one that a node of 0.3.0 left so.

**Tests.** `a_completion_that_was_cut_short_after_its_write_never_applies_again`, and its twin for before the write. The older test of a
purge now fails only the object's put, as the new receipt comes first.

The script that found it delays each link by 0.15 s while it polls the object. On a busy machine its first completion then got 503, with 0.3.0 and
without the kill too, so it never reached its check. With 0.06 s, 0.3.0 got six of its eight cases wrong, and the fix none.
