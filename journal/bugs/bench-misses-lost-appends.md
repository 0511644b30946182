# `bench` reported no wrong answer with appends missing

**Found by** the round's opening check of the clients.

**How it showed.** A proxy cut all appends but the last from each value that was read. The answers lacked 7,285 acknowledged appends, and
`bench --workload appends` exited 0.

**Cause.** The checker knew a value by its last write only, which is enough for puts.

**Fix.** It keeps each document's acknowledged appends. A read must have all from before it began, and with `--exactly-once` none twice.
No other fix was tried.

**Cost.** The command keeps 8 bytes for each append.

**Test.** `a_value_has_every_append_from_before_its_read`, in the bench crate.
