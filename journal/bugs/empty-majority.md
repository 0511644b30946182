# Empty replicas made a majority

**Found by** the round's opening check of the operator's tools. The manual had admitted its simplest form.

**How it showed.** Two of a range's nodes started on empty folders while the third lagged: 20 of 20 acknowledged puts were gone, and the
status was `HEALTHY`. Three retired machines, two of them erased, revived a range from the third's old folder. Once its splits had raised its
generation, the real replicas took its routes for later ones, and deleted their data.

**Cause.** An empty replica answered an inquiry with "my log is empty", which counted like any other answer. Two of them so ended each
other's doubt. [Gaps](../gaps.md) stop that for damaged journals, but left empty disks out: one couldn't be told from a member that has yet to
apply the split which made the range.

**Fix.** They can be told apart, since a descriptor has the epoch in which each member was born. All epochs of one folder now share their
first 24 bits. A replica that begins with nothing, and was born on another folder, has a gap. It keeps that in its ballot until its log has
reached a floor. A leader that has never heard a member gives a new range that member's epoch from the parent. A folder whose index is wholly lost
counts as another folder.

| Other option | Verdict |
|---|---|
| A list of the folder's epochs | It has to be durable before the first pong, which takes a second checkpoint at each start, also on a full disk. Older folders have none |
| Work the gap out at each start, with no flag | It would end with the copy, and the snapshot may be older than the floor |

Our first version reset the floor when it set the flag. A replica that has left its doubt and is then restarted would have voted with no floor.

**Cost.** Two empty disks need a real one back, or `recover`. So does a new cluster if two of its three founders crash in the moment between [the founding](founder-that-cannot-be-called.md)
and their first checkpoint. An epoch has 40 random bits in place of 64, and one empty folder in 16 million passes for its predecessor. Two *old*
disks at once still look like two reboots. There is no new format: 0.3.0 skips the flag, and reports no gap of this kind.

**Tests.** `two_empty_disks_make_no_majority_and_one_real_disk_ends_the_wait` and `a_recovery_ends_the_wait_of_two_empty_disks` in the stories' `gaps.rs`; the transcript
`empty_disks`; the model's `--flaw empty-without-gap`; and random runs that start lost nodes empty, with the planted bug `empty-without-gap`.
