# A lost zone filled the other two

**How it showed.** At 73% full, the repair of one zone of three took the other disks to 98%, and put p99 to about 1 s.

**The cause.** Each dead node was judged alone, and a repair could use all but 1/32 of a disk.

**The fix.** A lost zone's repair waits for the operator, and none fills a disk past 85%. See [when a repair should wait](../lost-zones.md).

**Tests.** `a_lost_zone_waits_and_nothing_moves_though_its_nodes_return_one_by_one`, `a_repair_stops_where_it_would_fill_a_disk_past_85_percent`, and the stories in `placement/lost_zones.rs`.
