# A predecessor that counts as confirmed gets its successor written off (open)

**Found by** a later check of the fixes to names and folders. The first two forms came with `a3dcea0`. No run lost a write, but two names at once have not been tried.

| How it shows | Cause |
|---|---|
| A machine dies just after it has taken `finish-upgrade`, is replaced, and is switched on again | `store_formats` confirms a folder once format 4 is required, and `outranks` puts that first even in format 3 |
| A successor joins after the upgrade through a forgotten node that missed it | `enrol` takes format 3 from that node, so the joiner is never confirmed |
| A successor that joined under 0.3.0 can't be called. It and its predecessor flap | `is_later_folder_than` still demands a higher rank |

**What to try.** No fix has been. Undoing `a3dcea0` brings back a bug of the same kind, in which a successor that once went back to 0.3.0 is written off.

**Tests.** The cases `cut-short-finish-ousts-successor` and `successor-joins-through-stale-node` are expected to fail. The third form has none.
