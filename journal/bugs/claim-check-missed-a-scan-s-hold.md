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
