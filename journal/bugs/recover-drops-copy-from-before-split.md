# `recover` dropped a copy from before a split

**Found by** the round's opening check of the operator's tools.

**How it showed.** A node was down while its range split, and the other two were then lost. `recover` said that no copy of the upper part was left, and
began it empty on a spare node. 178 to 200 of the survivor's 300 keys were gone.

**Cause.** Copies were matched by the range's id, and the survivor's had only the parent's. Forcing the lower part made the other keys orphans, which went once the new range
had voters.

**Fix.** The preview falls back on the latest whole copy that covers the range. That alone fails if the recovery breaks off after the lower part, or if the lower part still
serves: the keys are then in no replica. So a node that forces a range of which it has no log first gathers the span's rows from every survivor, as a merge of incomplete copies
does from the members.

We considered having nodes report their orphans to the preview. An older command would have taken those for ranges.

**Cost.** Forcing such a range asks each survivor once more. Stray keys of a former member may come back, as any key may whose deletion the kept copy lacks.

**Test.** `a_copy_from_before_a_split_is_kept_for_every_part_even_if_the_recovery_breaks_off` in the stories' `forced.rs`.
