# Halving CI

## The problem

`.ci/run` took 30 minutes on 32 cores, most of which were idle. It built the server eight times: for the tests, to install it, as a made-up next release, and in five old releases.
`cargo test` then ran 45 test programs in turn, each waiting for its slowest test. Four runs of pytest and the cases followed, in turn too.

Some checks could not fail. The cases' runner passed whether a bug showed or not, and skipped the controls. A story returned early if no follower suited it. Nothing ran `plant`.

## What things cost

These were measured beside other work, at a load of 60 to 115 on 32 cores, so CPU time says more than the clock.

| Step | Cost |
|---|---|
| The workspace's crates and test programs, with the libraries built | 30 minutes of CPU |
| One old release, from nothing | 37 minutes of CPU |
| `plant`'s first build, and each later bug | About 25 minutes of CPU, then 20 to 50 s |
| All 2,387 Rust tests, one after another | 182 minutes. The 410 on `dev` clusters took 78, the stories 37, and the fault scenarios 23 |
| The same under nextest | 484 s, of which the crowds took 2 minutes by themselves |
| The longest test: the soak with two releases | 262 s |
| Real S3 clients | 276 s. They now run in two halves, with and without TLS |
| The cases and their controls, side by side | 78 s |

On `3796f505`, with little else running, a fresh clone took 734 s: 179 to build, 402 for the Rust tests, and 144 for the rest. Debian's packages and the crates' sources were already on the machine.

## Decisions

**Only the last release is built.** It alone upgrades node by node, so the others need only their stored folders. It also replaces the made-up next release, as the two now differ in their formats.
It gets its own target folder. Sharing ours would save the libraries, but Cargo names a workspace's crates by their versions and relative paths, which are equal until the next version is numbered.

**Three stages, not one.** The cases and the crowds judge memory and answers under their own load, so they don't run beside each other, or beside a compiler of normal priority.

**No retries.** A retry would hide just the rare failures that these tests are for. The first whole run, at a load of 100, had no failure that the load had caused.

**A process for each test** needed one change. Ports were already claimed by binding one, which works across processes. The crowds' lock doesn't, so nextest gives each all of its threads; a test group would only have kept them from each other.
The harness also got four times the ports, as tests of several sites could each have held some while waiting for more.

**A case has five turns, and a control one.** A failed set-up used to count as the bug, and is now told apart. `mixed-crowd-memory` reached 522 and 629 MiB against its limit of 512, so on another machine it may well hold. It is allowed to.

**`plant` draws only from bugs that few seeds catch.** Any change to the node draws all seeds anew. `no-fence` and `round-forgets-an-edit` had once been caught by seeds 2 and 4, and now passed the first 48.
The sample follows the count of commits to the code, not the date, so a commit that has passed passes again.

## The upgrade with everything in use

It is now `sites`, in `crates/cli/tests/releases`. From the release build of `8f77300e`, both of its forms passed seeds 1 to 10 in a row on `d0c66f22`, and seeds 11 to 20 on `dd9b4aec`.
It caught a planted mistake, an `--overwrite` that names no kept versions.

## Not done

`default-members` would spare a release build the simulator, and CI nothing.

## A wrong guess

The test of going back with an unfinished salvage seemed to need only the newer release's name. 0.6.0 stopped on an assertion instead. The test had forged a loss that was marked as seen, with no segments kept for it,
which no node writes. 0.4.0 had ignored the mark. It now forges the loss as a salvage leaves it.
