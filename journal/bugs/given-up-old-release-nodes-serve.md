# After `recover` in a half-upgraded cluster, the given-up nodes served again

**Found by** the second check of the operator's tools.

**How it showed.** One node of three was upgraded, and the two that still ran 0.2.0 died. After `recover`, they started on their old folders while
the survivor was down. They gave stale values, and acknowledged a put that was later gone.

**Cause.** The wait of 65 s protects only against nodes that know a long absence for what it is. Release 0.2.0 doesn't, and nothing looked.

**Fix.** Nothing can change what the old program does. So while format 2 is active, `recover` refuses until each unreachable node that may run
it has been started with an empty folder. A node is known to be newer if it has told its folder's tag, as all do from 0.4.0 on.

**Cost.** In format 2, lost nodes of 0.3.0 must be replaced first too, since they can't be told from those of 0.2.0.

**Test.** `in_format_2_lost_nodes_of_an_unknown_release_must_first_be_replaced`. The case that showed the bug demanded that `recover` go ahead.
It now takes a refusal, follows its advice, and demands that nothing stale is served then.
