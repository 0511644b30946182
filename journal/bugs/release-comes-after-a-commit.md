# Two nodes of three refused reads, because the trustee had died before its release had left

**Found by** a trial on real processes, in two runs of three on a busy machine.

**How it showed.** n3 was killed, n2 was stopped cleanly, and n3 returned. Just after the first put had succeeded, n1 was killed and n2 started. n2 and n3 waited for n1.

**Cause.** n1, the trustee, released n2 at the first message from n3 that came once n3 had answered a ping. But n3 had found n1 up 250 ms sooner, and had been elected and had committed
the put with n1 by then. Each range was also released only by a message of its own, so one range could serve long before another was released. The simulator's story had waited 50 ms after its put, on links that opened both ways at once.

**Fix.** A trustee that has missed the third voter ignores it until it finds it up. It then releases in all ranges in one turn, so the releases are synced and sent no later than anything else that it tells
that node. A replica that is still silent takes them. This only drops messages and moves the release, both of which the model allows at any time.

| Rejected | Why |
|---|---|
| Release at any message from the third voter | One that can send and not receive would cause a release, and a reboot would then wait for it |

**Test.** `once_a_trustee_has_committed_with_the_crashed_node_no_range_needs_it_for_a_clean_restart` fails without the fix.
