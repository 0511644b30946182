# A parked replica waited for its trustee, even with no reboot

**Found by** the round's opening check of replication and requests.

**How it showed.** n3 crashed, and n2 was stopped cleanly. n3 returned, n1 died, and n2 started with its witness intact. n2 and n3 refused service until n1 was back.
After `kill -9` of n2 they would have served.

**Cause.** n2 had [parked](../reboots.md): it had left n1 the right to vouch for that very disk, once. While n1 may vouch, n2 and n3 must make no majority.

**Fix.** The incarnation with which a replica parks names its trustee. When the trustee hears the third voter again while the parked one is away, it *releases* it:
it takes the name out, and that spreads and is stored as any news of an incarnation is. It can then never vouch. If the replica starts in the epoch in which it
parked, the word of the trustee, or of the third voter, its *deputy*, ends its doubt once that one knows of the release. After a reboot it asks both, as any replica does. An earlier release would drop the name, and so
release in the trustee's place, so this needs format 4.

The rule went through the model first, with `--releases`. The model finds a stale read if another voter may release, or if a rebooted disk may use the release.

| Rejected | Why |
|---|---|
| Let n2 leave its doubt, since it is in the same epoch | It loses writes: see below |
| Mark the release by the incarnation's number or holder alone | Two disks that take one number leave the same mark, and one of them may have acted |
| Let any voter that knows of the release end the doubt | Found by reading. A copy of n2 may have left its doubt while that one was a learner, and so never have asked it. The deputy is chosen at the stop, by the rule for a trustee |
| Make n3 the trustee | n2 and n1 would then wait in place of n2 and n3 |
| No parking | Every clean reboot within a minute of a crash would wait, which is the commoner case |

**Cost.** If n3 comes back and crashes again while n2 reboots, n2 now waits for it, as for any node that dies while it is down.
Each incarnation in a message takes 16 more bytes of memory, and none on the wire.

**Still open.** If n1 dies before it has heard n3 again, so that all three are down, n2 and n3 wait for it. No rule can end that wait and keep parking. Suppose that
they served, and that n1 was only cut off. They commit a put, n3 dies, and n2 goes back to a copy of its parked disk, which is one fault. n1 and that copy now see just what they would
if n3 had stayed dead and n2 had rebooted. There parking must let them serve, and here that loses the put.

**Tests.** The transcript `release`, `a_predecessor_does_no_harm_when_a_trustee_releases_a_parked_replica` in the model, and the story
`once_the_crashed_node_is_back_a_cleanly_stopped_one_needs_no_trustee_and_a_copy_of_it_has_none`. The story
`two_serve_though_the_trustee_died_before_the_crashed_node_was_back` is expected to fail.

**Since then** what stays open here has been [checked, and is a limit](../limits.md) in the manual. Its test is gone.
