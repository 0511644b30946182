# One header ended every node

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** Puts with `Oncekv-Timeout: 200000000000y` ended all three nodes. A time of 2⁶⁴−1 s and a billion nanoseconds made a request panic, with no credentials. Beside a log that nobody read, 600 of those hung the node.

**Cause.** The gate took any time, and the scheduler tripled it on the node's loop. humantime doesn't carry exactly a billion nanoseconds, and then overflows. Rust's panic hook writes straight to standard error.

**Fix.** All requests' times go through `parse_time`, which gives the library one term at a time. A timeout is cut to 100 years. An hour was considered, but would end a long upload whose caller had allowed more. Panics go through the log's queue.

**Cost.** A panic on one of the node's own threads ends it 0.5 s later, so that the message gets out.

**Tests.** `no_number_time_or_date_causes_a_panic_or_stops_a_copy` sends 24 extremes in every header, parameter and body that takes a number. The hook has no test of its own, since no request is known to panic.
