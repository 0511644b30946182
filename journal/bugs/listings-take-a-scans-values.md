# Other users' listings took away a scan's large values

**Found by** the check of the fixes to the commands.

**How it showed.** After 80 listings of two pages, without values, a scan with values got 410 for a value that was deleted 30 s before its page.

**Cause.** Both drew on a node's [64 permits for new scans](left-scans-filled-memory.md), and each listing held one for over 70 s.

**Fix.** Scans that have asked for values have 64 permits of their own. They also fall back on these if lasting scans have taken theirs.

**Rejected.** One keep-alive for all the scans without a permit. It would never end, so no space would come back while the crowd lasts.

**Cost.** A node has up to 384 keep-alives, where it had 320.

**Since then.** [Cohorts](crowded-scans-lose-large-values.md) cover every scan without a permit, so the two kinds share their permits again.

**Test.** `listings_take_nothing_from_a_brief_scan_with_values`.
