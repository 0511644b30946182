# Making the code easier to change

## The problem

A review timed the rebuild of the simulator's tests: 8 core-seconds after an edit in `node`, and 194 after a new function in `types`, which lies under every crate. The status, the metrics and the requests were
all there, and they change often. The same review found timeouts that only comments tied together, 45 assertions in the whole product, and no check that was quicker than the full one.

## Status and metrics

An answer may be a status, and a message between nodes may be an answer. So the status could not leave `types` alone.

| Option | Outcome |
|---|---|
| An answer carries the status as opaque bytes | Not built. Fewer files would change, but the compiler would no longer check that answer, and `wire` would still need the metrics for placement's reports |
| A new crate beneath `types` for what storage needs, which `types` exports again | Not built. It spares the same crates, and gives most names two paths |
| **A crate `service` above `types`, with the requests, answers, status, metrics and reports** | Chosen. It changed the imports of some 270 files, and no pinned byte |

A change there now spares `types`, `storage`, `index`, `system`, `codec`, `api`, `history` and `golden`. That is 27,000 of 129,000 lines, so the gain is about a fifth. It was not timed.
`replication` is still rebuilt, since `wire` has both its messages and the requests. `DiskMetrics` stays in `types`: storage fills it in, and `wire` must not depend on storage.

## Timeouts

`types/timeouts.rs` derives those on which a promise rests: the time of an answer, how late a change can apply, how long a receipt lasts, and the lease on the access keys. Where one must only be
less than another, the compiler checks that. `placement/rescue.rs` derives the wait of `recover` from a long absence. One pair is still tied only by a comment: the life of a scan's cursor, and that of its large values.

## Assertions

A group and the table of replicas assert their invariants in every build, and so does the account of the disk's blocks. Three that would cost time for each write are checked only in builds for tests: no acknowledgement leaves before
its sync, no extent dies twice, and no value's date holds for its successor. None has fired. Most of the architecture's invariants span nodes or restarts, so no one node can assert them. The simulator's checks and stories have those.

## A quick check

`cargo xtask quick` runs the lints, each crate's own tests, the pinned bytes and some twenty seeds. After an edit in `node` it took 90 s, in one run on two cores of a busy machine. When every crate had to be linted again, it took 192 s there, which misses the goal of two minutes. It keeps the optimised profile, since a second profile would build everything twice.

One run took 206 s after the same small edit. `xtask` passed its own `CARGO_PKG_` variables on, and `ring` watches those. So each change between `xtask` and a plain `cargo` built `ring` again, and all above it. `xtask` now drops them.

## What was deleted

Nothing but a few constants, and one of two copies of a wrapper's writes. This step moved code.
