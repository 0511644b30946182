# A node took the format on its disk for the cluster's

**Found by** the simulator's seed 20782. After the upgrade had ended, a scan of versions got 409 `old_format`, which told its client that there could be none.

**Cause.** We had blamed a new, empty node. But such a node takes the format from the member that it joins. This one had started on a folder from before the upgrade.
Only placement's answers raised a node's format, and until one came it acted in format 4, as a front end and as a leader. It would still have kept versions, which go by the rules alone.
The reverse could happen too: front ends assumed the newest format while their node was opening.

**Fix.** A node now knows how sure it is.

- It takes the active format from each peer's greeting, before any of that peer's messages. So it can't lead or answer beside a current node in an older format.
- Requests wait until it has heard from its cluster, as they do for a node that is opening. `status`, the metrics and `recover` don't.
- A refusal for the format needs a recent answer from placement, with no later format required. Any other is a 503.

**Not kept.** Storing a greeting's format would hide a folder that was replaced before the upgrade, which is known by its old format. Waiting for placement alone would stop a
restarted node of format 4 while the system range is down.

**Tests.** `a_node_on_a_disk_from_before_the_upgrade_claims_no_format_until_a_peer_greets_it`, `a_node_is_sure_of_format_4_only_while_placement_says_that_no_upgrade_has_begun`
and `only_a_node_that_is_sure_of_the_format_refuses_a_call_for_it`.
