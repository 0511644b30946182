# `recover` lost a moved value unnamed, if the survivor applied the move only as its range was forced

**Found by** `--missed-moves`: seed 7700828 at 20ea50a1 failed with `lost move`.

**How it showed.** A value was moved across ranges, and two of three nodes were lost just afterwards. After `recover` neither name had the value, and neither was named.

**Cause.** The survivor had the move in its log, but had not applied it. The new name's range was forced first, and had nothing to give back. Forcing the old name's range then applied the move, and retained the value.
`plan_returns` chose the new name, and dropped that since it lay outside the range.

| Fix | Why not, or why |
|---|---|
| Give the value its old name if the new one's range has been forced | The first fix. It failed if that was on another node, or the old name was taken again |
| Give values back by ordinary writes, once all ranges serve | A full node has no room for that, and a range whose rules are undone takes no writes |
| Keep each forced range from serving until all are forced | One failed step would then leave every range down |
| Force all of a node's ranges in one step | Each walks all its keys, on the node's loop |
| **Apply the lost ranges' logs before any is forced** | Chosen: `Request::ApplyLog`. A preview asks for it only on a node that retains a value, or has a move in a log |

Forcing a range also names both keys of each move into it that any survivor has only logged, or still has an intent for. That covers a survivor which has no replica of the new name's range, or whose copy of the old one's is incomplete.

**What it costs.** The survivor counts its whole log as committed a moment earlier. If `recover` stops there, and the lost nodes return with other entries, it finds two histories and stops with its data.
A change of members or bounds among those entries at first made the range's step fail, as if its preview were outdated. We had taken that for rare, but a surviving leader goes on proposing.
The node now remembers which generations it has passed that way.

An open intent still counts as no arrival (`is_pending`): the survivor may lack the resolution altogether.

**Tests.** `a_value_whose_move_the_survivor_has_only_logged_gets_its_new_name`, the same `_though_the_old_one_is_taken_again`, and
`a_recovery_names_a_value_whose_move_is_only_logged_by_a_survivor_that_lacks_the_new_name_s_range`. `--missed-moves` cuts the survivor off just after a move in four recoveries of ten.
It excuses a value that was saved again only if the survivor has one of its names without a value: from a copy, or from the log if it was saved twice.
