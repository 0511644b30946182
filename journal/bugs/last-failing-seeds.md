# Four of the last 100,000 seeds fail (open)

**Found by** seeds 0 to 99,999 on `59d2861`. None gives a wrong answer or loses a write. They were found too late to be traced, and no fix was tried.

| Seed | How it shows |
|---|---|
| 19936 | It takes over a minute of real time. One node is paused for 720 s, and another has just started empty, so their range must wait. Meanwhile that follower takes none of the leader's entries, and the leader sends them again at each answer, about a thousand times a second |
| 52547 | `not recovered`: forcing a range that has a suspended member is still refused after 90 s |
| 55619 | `no service`: a key gets 504 eleven seconds after a node's disk stalled |
| 91505 | `not healthy`: a successor loses its index, and starts behind a cut. The others never see it up. It may be the simulator, which has no discovery through `join` |

Replay one with `cargo run --release -p oncekv-sim -- --first SEED --seeds 1 --log debug`, on that commit.

**Tests.** `seed_52547_passes`, `seed_55619_passes` and `seed_91505_passes` are expected to fail. Seed 19936 is too slow for a test.
