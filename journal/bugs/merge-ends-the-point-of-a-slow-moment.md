# A merge ends the point of a slow moment

**Found by** the round's check of the leads that earlier records had left.

**How it shows.** A folder has three ranges. Two are idle, and one has forgotten a later delete. Two of three disks stall for a second while a reader scans the folder. Its point is good at first.
The ranges then merge, and the point gets 410 when it is 8 s old, though nothing that it needs has been forgotten.

**The cause.** `bring_up` (`node/src/scans/points.rs`) gives idle ranges 0.5 s to log an entry, and the scan then goes on with their old stamps. A merged range has the later of two horizons for all its keys (`Stamps::and`),
and that is after those stamps. The point is exact, and its own cut keeps it, so no check at the scan can see this.

A point that is too long to name each range got 410 at once, since an idle range's stamp stood for its neighbours' too.

**Fix.** Each walk over the tombstones asks all ranges to pass the newest that it has met. A tombstone expires `changes.keep` after that, so no point of that age is behind it, whether or not its scan could log anything.
A purge raises a horizon at once. So a scan whose own cut wouldn't keep its point also tries for 3 s, as one of a range with no stamps does.

**Rejected.**

- To answer 503 while an idle range can't log. Reads must work where no write does.
- To give the point the scan's time. Only the log bounds a range's next stamp, so a reader could miss a delete.
- A horizon for each part of a merged range. It would keep bounds, which a purge removes by merging.
- To have every idle range log an entry now and then. A cluster with no deletes would never rest.

**Tests.** `a_point_whose_idle_range_could_log_nothing_outlasts_a_merge_and_the_expiry_of_an_earlier_delete` and `a_point_of_more_ranges_than_it_can_name_is_good_though_the_disks_stall_just_after_a_purge`.

**Cost.** While keys are being deleted anywhere, an idle range logs up to 32 small entries in each `changes.keep`. Leaders read their tombstones 16 times in that time, not 8, and keep them up to 3% longer.
