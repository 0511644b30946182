# A slow backup failed ten times for lack of space, and blamed something else

**How it showed.** On nodes that were 70% full and took overwrites, a backup over a slow link began again ten times. Its error said only that the scan had broken off.

**Cause.** A scan keeps the values that are overwritten while it lasts, and a node ends it before that costs a put its space. An answer that has begun can't say why it ends.

**Fix.** Nodes count such endings. After a broken scan the backup reads that count. Once it has risen during two attempts, the backup stops, names the cause, and advises parts.

**Rejected.** A last line in the scan that names the cause: it can't be written in the middle of a value, and 0.4.0's clients would take it for damage.

**Test.** `a_backup_whose_scan_is_ended_for_its_space_says_so`.
