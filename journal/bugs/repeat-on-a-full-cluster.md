# A repeat got 507 from a full cluster

**Found by** the round's opening checks of the record of requests, and of the clients.

**How it showed.** A keyed put was stored, and the cluster filled up. Its repeat was told that nothing had been applied.

**Cause.** A leader refuses for room before it proposes, and only applying an entry looked for a receipt. A large put was refused at its
first piece.

**Fix.** A receipt can be read, by an optional field of `GetWithin`. The forwarding node reads it before it passes on a 507. A large put or
part reads it first, and then only sums up its body, to compare it. If the room runs out halfway and a receipt has appeared by then, the
answer is 504.

**Rejected.** Asking with a write that must fail, which would store a receipt of its own, and needs room too.

**Cost.** One read for each keyed put of over 16 MiB, each keyed part of over 1 MiB, and each keyed 507. A replica of 0.3.0 ignores the
field, so until the upgrade ends a repeat may still get 507.

**Tests.** The story `a_repeat_gets_its_first_answer_from_a_full_cluster`, and `a_large_repeat_needs_no_room`.
Each fails with its part of the fix undone: the forwarder's read, and the large put's.
