# A scan had no point just as an upgrade ended

**Found by** seed 46820, at 3ebc3205.

**Cause.** Placement had made format 5 active, and three nodes of four had stored that. The simulator's last check saw that *some* node gave points, and then
scanned through the fourth. That made a plain scan, as it must. Points are promised only once `finish-upgrade` has returned.

**Fix.** The check now requires that every running node comes to give points, and then scans through any.

Tracing it showed two ways in which `finish-upgrade` could return too soon. Each has a test that fails without its fix.

| Way | Fix |
|---|---|
| A second run didn't wait, if one node had the format already | It always waits for all |
| A node's front ends heard of the format at its next tick, and so perhaps after placement had | They hear of it in the turn in which it is stored |
