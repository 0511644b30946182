# pyarrow's put applied twice if its `100 Continue` was lost

**Found by** a later check of the fixes to S3's retries. Release 0.3.0 does not have it.

**How it showed.** With `AWS_REQUEST_CHECKSUM_CALCULATION=when_required`, the way back failed before `100 Continue` arrived. libcurl sent the body anyway,
the connection broke, and it sent `attempt=1` again. That undid a later put.

**Cause.** A put with `Expect` was exempt from the check for resends, as if a `100 Continue` that was sent had arrived.

**Fix.** Only a body in chunks is exempt. pyarrow 27 does not send such a one twice, and makes a numbered retry instead.

That alone would have refused more calls of forked workers, since over TLS the headers of such a put have no digest. So a put whose name was
taken with other bytes is judged again once its body is whole, among the sendings with its own bytes. This also mends forked workers behind nginx,
whose puts of one size got 504 if they came in one second.

**No one rule was found.** A resend and a forked worker's call have the same bytes, and only their connections differ.

| Rule | Why not |
|---|---|
| A first attempt always applies | Every resend then applies twice, which 0.3.0 prevented |
| Of equal first attempts in one second, only one applies | Forked jobs that take and drop a lock would get 504, with no fault and no proxy |
| Turn a doubtful one away, so that the SDK numbers it | Both kinds come back as the same `attempt=2` |
| Always apply, and close each connection of that SDK, so that libcurl resends nothing | Exact with no proxy. But a proxy keeps the client's connection, and so does a node of 0.3.0, so both checks would stay. Each read would need a handshake |

`has_old_name` and `is_blind` are not about resends. They last for as long as upgrades from 0.3.0 do.

**Cost.** One more small write for each put of the SDK for C++ that is not in chunks. Another, and a read or two, if other bytes have its name.
Two forked puts with the same bytes, in one second and on different kinds of connection, now count as one call, as two deletes do. The later gets 504 if the object
has changed between them.

**What stays open.** A forked worker's put that lost its name to other bytes is resent, and the second body takes over five minutes, or both end at the same moment behind a proxy.
Like [a first attempt that a proxy sends twice](slow-retry-with-a-shared-id-applies-twice.md), that passes for a separate call.
No fix of that one is possible: its test sends what `calls_with_one_id_are_separate_writes_unless_the_sdk_s_ids_are_unique` sends, and wants the opposite.

**Tests.** `test_a_put_that_heard_nothing_undoes_no_later_one`, with the real pyarrow and both kinds of body; `libcurl_s_resend_of_a_put_whose_100_continue_was_lost_is_a_retry`;
and `a_put_with_other_bytes_is_no_resend_though_it_may_have_one`.
