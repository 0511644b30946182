# A hitch emptied a node, and balance filled it again

**Found by** the round's opening check of overload, which gave one node its processor only every 30 ms, for 15 s.

**How it showed.** All of its replicas left, and came back after about 100 s. On 48 machines under a steady load, placement copied 7 to 10% of what nodes stored.

**Cause.** Five seconds of late pings were enough, and every range of an autosave load counts as hot. Likewise, one short stall of a disk made a third of the usual excess of load enough for a move.

**Fix.** Replicas leave only after 30 s of strain, and all such moves share a budget. A backlog narrows the margin only once it has lasted 10 s. [The decision](../moves-and-rest.md) has the numbers.

**Cost.** A node that stays strained keeps its replicas for minutes, where it lost them within one. Those minutes matter only while a zone is down, since each commit then waits for it.

**Tests.** `rest.rs` in placement's model.
