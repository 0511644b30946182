# A prefix delete began after its client had given up, and took later saves

**Found by** a check of timeouts and closed connections.

**How it showed.** A client's node was cut off for 3 s. The client gave up on a prefix delete after 0.2 s, emptied the folder through another node, and saved a document there. When the link
returned, the first delete began, and took the document.

**Cause.** Only writes and batches had a caller. A step of a prefix delete had just the 10 s after which every change expires.

**Fix.** It has a caller too. Its node sends no try once that has gone, caps the step's expiry at the caller's timeout, and withdraws it from the leader as it does a write. The withdrawal names
the step by a checksum of the request, so no message changed.

**Cost.** None. A leader of release 0.5.0 heeds the timeout, but not the withdrawal.

**Test.** `no_step_begins_for_a_caller_that_has_left_or_whose_timeout_has_passed`, in the stories' `spans.rs`.
