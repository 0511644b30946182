# A small disk among larger ones lacked values that were accepted

**Found by** the simulator's crowding runs.

**How it showed.** Bursts of writes filled the smallest of three disks. Ninety seconds later, that node still lacked values.

**Cause.** A leader compared each put with the node's last report, which is up to 0.3 s old, and took nothing off for what it had sent since. The two larger nodes committed whatever came.

**Fix.** `Env::room_for_blob` judges puts and copies alike. It takes off what the leader's own disk has lost since the report before the last. Where the node is fuller than the others, each leader also
keeps to a third of the report, the node itself included. A put beyond that waits for the next report.

**What failed.** The leader's own loss alone. The small node led ranges too, and its own puts went ahead of 1.3 MB of entries that were on their way to it. And a merge of the leader's index hid that loss, so merges are left out of it.

**Rejected.** Counting all that was sent. That would slow overwrites on a nearly full disk, which take no room for good.

The same test then showed five more causes.

| Cause | Fix |
|---|---|
| A full node set no limit while it restarted | One with less room than a quarter of what the leader stores keeps its last limit for 30 s |
| A follower waited for ever for room for one committed entry. It gives up after 5 s, but that wait lapsed between the leader's resends | The wait outlasts gaps of 5 s, and the follower then copies |
| A returning follower's room was held by prepared batches, whose resolutions were behind the entry that waited. It took a few entries every 30 s | It copies once a batch has held its room for 5 s |
| Repair stored a chunk whole or not at all, and counted each small blob as a block | It stores the part that fits |
| A purge wanted a tenth of the leader's capacity free on the small node | It goes by that node's size |

**Left.** A node that is down for longer, or that had much room, sets no limit: the majority has to go on. Each leader may send one value that fits, so several large ones at once can still overfill a very small disk.

**Cost.** The last second or two of such a node's room goes slowly, and a burst may get 429 before 507. Puts get 507 for 30 s after a full node has died.

**Tests.** `a_small_disk_among_larger_ones_holds_all_that_was_accepted` and `a_burst_of_puts_takes_no_more_than_the_smallest_disk_holds`. Also `an_entry_that_can_never_fit_is_refused_though_it_comes_only_every_two_seconds`. The crowding runs now have unequal disks too.
