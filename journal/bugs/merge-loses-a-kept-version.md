# A merge of damaged copies lost a kept version

**Found by** seed 138374, at 0ad432f7.

**Cause.** One copy had applied a key's last put, and then lost the row that kept the value before it. Another had not applied that put, so the same value was still current there. `recover` took the later
item, and passed over the log's entry as already shown. Nothing kept the earlier value, and the key was not named.

| Fix | Why not, or why |
|---|---|
| Treat a write under a rule as a guess, if its key's rows may be lost | Our first idea. That row was no guess, and a lagging copy's older value would outrank it |
| **Where one copy's value is the next after another's, make the kept row again** | Chosen. Each item counts its older versions, and the later one's stamp gives the row's place. A copy that is sure that the place is empty still drops it |

**Still open,** by reading only: the same after a delete, or after two writes of the key that only the damaged copy has applied. No item then gives the row's place.

`a_version_whose_row_is_lost_is_kept_again_from_a_copy_in_which_it_is_current` and the seed fail without the fix.
