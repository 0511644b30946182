# Restores of other prefixes made a restore fail

**Found by** the round's opening check of copies.

**How it showed.** One command restored files of 40 MB, and another small accounts in turn. The first began again nine times, and failed with "it has been fenced".

**Cause.** A fence holds for a whole range, and each restore sets several. A large value took its ticket before its bytes were sent.

**Fix.** The node keeps the pieces of such a value for 10 s, and its writer asks again with a new ticket (`http/src/copy/kept.rs`).

The node can't renew the ticket itself: a fence also voids a writer's own lost requests, while its claim still holds. Fences for spans would have put keys into each range's state.

**Cost.** Behind a balancer, it may take some tries to reach that node again. After twelve, the value is sent anew.

**Test.** `a_large_value_is_sent_once_though_its_range_is_fenced_meanwhile`.
