# During an upgrade, checks passed by the earlier release's rules

**Found by** a later check of the operator's tools; the other commands, by reading.

**How it showed.** Six nodes of 0.3.0 were upgraded zone by zone, and the first zone was away for longer than `repair.after`. The new
`status --check` passed with nearly all ranges in two zones, and stopping the next zone failed up to half of the gets.

**The cause.** [The check of zones](healthy-is-no-gate-for-a-zone.md) is placement's, which still ran on 0.3.0. That release also drops what
upgraded nodes report of broken links, unreadable values and their own stopping, so `can-stop` missed those. `verify` only warned when the asked
node couldn't check large values. `purge` took the word of nodes that lack its fixes. `node drain` was sound: the command makes that check itself.

**The fix.** A status by the new rules always has `ranges_in_too_few_zones`, even if that is zero.

- An upgraded node that gets one without it asks every node for a report, judges those itself, and gives the worse verdict.
- `status`, `can-stop` and `verify` turn to an upgraded node if the asked one is not. If they can reach none, they don't pass.
- While no node is upgraded, the command counts the zones from the routes, which takes an admin key.
- `purge` fails for each node that runs an earlier release.

**What was rejected.** Failing every check until placement is upgraded: the upgrade waits for those checks. Counting the zones in the command
alone would have left `can-stop`, the metrics and the status page as they were.

**What is left.** A node of 0.3.0 doesn't report its broken links, its unreadable values or that it is stopping. With no upgraded node at all,
`verify` still passed with a warning, which has [a fix of its own](verify-passes-unchecked-before-an-upgrade.md).

**The cost.** A second round of calls for each status while placement runs on an earlier release. The second opinion knows nothing of planned
moves, so it may say `DEGRADED` for a moment during one. The commands must be able to reach an upgraded node.

**Tests.** `what_an_earlier_releases_placement_overlooks_still_counts`, and, against the real release, `no_check_passes_by_the_laxer_rules_of_0_3_0`.
