# Owners in the node

## The problem

`Core` had `impl` blocks in 37 files and 27 public fields of 28, and 23 files imported each other in a circle. A
replica's life was spread over flags that any of them set. Compression, threads and new scans all had to go into that code.

## Options

| Option | Verdict |
|---|---|
| Keep `Core`, and make its fields private behind methods | Not built. It would stay one object that everything may call |
| An actor for each range, on many threads | Not built. All ranges share one log and one sync, and a seed must replay exactly |
| **Layers of owners, with one thread and tasks that it polls itself** | Kept. `node/src/lib.rs` has the map |

`Env` holds what every layer needs, and `Replicas` the replicas, each with one `Phase`. Every part above them owns its
state, and a task reaches the two only inside `cx.with`, so never across an `await`.

Other cores come in through two effects: a closure over a view of the index, and a closure of pure computation. The
simulator runs both in place, and delivers their ends at a drawn time, so it stays deterministic.

## What it cost, and wrong guesses

- Admission had a second bound on the same backlog of entries. We expected `overload` to need it, and it passes without.
- The rewrite was done in one step. Later work on the loop then dropped a check that a peer is leaving, and no test
  noticed. That check now has a story.
- The loop is still one thread. [CPU](cpu.md) has what that limits.
