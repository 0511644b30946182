# The status said HEALTHY beside a dead replica

**Found by** the round's opening check of the operator's tools.

**How it showed.** One node's disk was moved into another's machine, so three nodes had two hosts. The node on the other host then died,
and `status --check` still exited 0.

**Cause.** A range was taken to want as many replicas as there are hosts, and it had that many left.

**Fix.** A range also wants as many as it has members, up to three. No other fix was tried.

**Cost.** None.

**Test.** `a_dead_replica_is_missed_though_the_others_are_as_many_as_the_hosts`, in the placement crate.
