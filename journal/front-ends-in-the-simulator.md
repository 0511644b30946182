# The front ends in the simulator

## The problem

`large`, `access` and `s3` have distributed protocols of their own: a sealed commit with a collector, leases, the deletion of buckets, and retries. No seed ran
them. Their tests used `memstore`, a second model of the store, or real processes, where a failure can't be replayed. Of about 200 commits to the
product between 0.3.0 and 0.4.0, 46 changed these crates and nothing that was simulated.

## Options

| How a front end gets time and tasks | Verdict |
|---|---|
| Rewrite each as events in and effects out, as the node is | 15,000 lines, and `hyper` and `s3s` would stay outside |
| A trait for timers and spawning, passed to every function | Tokio's `Semaphore`, `watch` and `JoinSet` would each need a twin |
| `turmoil` or `madsim` | Each brings its own network and clock, and the node's faults are built on ours. Neither was tried |
| **One Tokio runtime for each simulated process, with a paused clock** | Chosen. The front ends keep their code, and pause and die with their node |

That leaves the time of day, the time since boot, random numbers and blocking threads. Passing them through `Service` would have changed nine
implementations of it and twenty calls of `Gate::new`, and a wrapper that forgot to pass them on would have gone unnoticed. So they are functions of `oncekv-runtime`,
which the simulator stands in for while it runs a process, as Tokio's own are. The stand-in belongs to one thread, and not to the whole program.

## What it took

- **Running until idle.** Tokio has no such call, and a paused clock skips to the next timer as soon as all tasks wait. The hook `on_thread_park` wakes the
  simulator's own future, so the runtime never parks. An assertion checks that its clock has not moved.
- **Timers** fire at the node's next turn, up to a tick late. Asking Tokio for its next timer isn't possible.
- **`watch` wakes several waiters in a random order**, which only an unstable setting can seed. The requests that wait for a lease now use `Notify`.
- **A task's panic** stays in its handle, so a panic hook passes it on.
- **Large values of a few KiB.** A restore in parts makes a bundle of any size, so no limit had to become a setting.
- **Tokio's `test-util`** is now on in any build of the whole workspace. It adds a load of one flag to each reading of the clock. `cargo install --path crates/cli` doesn't have it.

## Cost

One run in eight has front ends, beside the usual load and faults. In 120 seeds on a busy machine, the 14 with them took 671 ms each, and the others 322. So a series
takes about 13% longer.

## What the first thousand runs found

| Failure | Cause |
|---|---|
| The repeat of a refused copy got 422 | Its source had changed, so its body had. [Fixed in format 5](bugs/retry-gets-another-refusal.md) |
| The repeat of a failed condition got `NoSuchBucket` | The same entry |
| A node took a deleted bucket for present | It had been frozen with all its clocks, which [no lease survives](../docs/security.md#when-a-change-takes-hold). The manual now says that of buckets too, and the simulator lets the time since boot show such a pause |

## Planted bugs

Seeds are of the commits around `fea58c8b`, and count those without front ends too.

| Bug | First failing seed | Caught by |
|---|---|---|
| `collect-under-a-reader` | 36 | `pieces lost` |
| `revoke-without-waiting` | 31 | `revoked key` |
| `delete-a-bucket-without-waiting` | 65 | `bucket race` |
| `forget-a-refusal` | 65 | `another answer` |

## What was deleted

`memstore`, with 348 lines. The front ends' tests now call a simulated node through `Embedded`, which keeps the injected faults. Of some 200 tests, two had relied on the
stand-in: one on a scan that never expires, and one on metrics that are never given. Those of access keys still cut a node off between its front end and its core.
Only seeds have real partitions.
