# The simulator took a reply that a scan had held up for a false claim

**The check was wrong.** Found by seed 9007454 of `a3bdc9ca`, `false claim`. No replica said that it was whole after its node had found the drive away.

| Time | On n2 |
|---|---|
| By 10.31 s | A scan holds a range that n2 leads. A held range counts none of its syncs, for up to 2 s |
| 10.66 to 11.33 s | A new leader sends six heartbeats. n2 answers `Sound`, which is true, and the replies wait for the new term's sync to count |
| 11.43 s | A drive is unmounted, and n2 notices |
| 11.75 and 11.94 s | Two more heartbeats. n2 answers `Repairing` |
| 11.95 s | The hold ends, in a turn that has only messages. All eight replies leave, in order |

**Cause.** The check allows one late `Sound` for each heartbeat that came while no drive was missed. It dropped that allowance in a turn with no sync and no tick, taking every reply of such a turn for new.
The end of a hold releases old replies too.

**Could it lose data?** No more than a slow link, which also delivers a true `Sound` late. And a former member erases its values only after `ConfirmValues`, which reads the store as it is then.

**It came back** in seeds 9501436 and 9504409 of 0.7.0, with no scan. A drive came and went while replies waited for a sync, and the check spent its allowance on the `Repairing` replies ahead of the true `Sound` ones.

**Fix.** A replica counts the `Sound` replies that it makes, and the check judges each in the turn that makes it. That needs no allowance. A first try judged the replica's state when the node was given the heartbeat,
and failed one seed in ten: a heartbeat waits in the inbox behind entries, and the state is worked out only when its turn comes.

**Test.** With this check, both seeds pass on the code of 0.7.0. The planted `away-drive-counts-as-whole` shows that it can fail.
