# A scan lost its large values, and its cursor then gave broken answers for ever

**Found by** the round's opening checks of S3, of the clients and of the guards. The manual admitted one form: a second page that came late.

**How it showed.** A page got 200 and was broken off, on each try. That took a slow first page, a last page that was asked for again, or two
readers of one cursor. By reading, a forged cursor could also narrow or release another key's keep-alive.

**Cause.** The first page and the later ones had different keep-alives, and a collector ignores those that begin late. Whoever reached the last page
deleted the shared one. And a page took it on trust that the keep-alive had worked.

**Fix.** A scan has one keep-alive from its first page with values, which ends only by expiring, and which a renewal can only widen. No page relies on
it: each batch *claims* its large values first. For one that has been replaced, that rewrites the bundle's record, which restarts the collector's
wait. The collector's deletion is conditional too, so exactly one of the two wins. If the record is gone, the scan is closed, and the answer is 410.

**Rejected.** Having the collector ask every node what its open scans show. It is exact and needs no writes, but it is a broadcast for each dead value,
and the keep-alives would have had to stay for clusters that are half upgraded.

**Cost.** A lookup for each large value in a scan. A finished scan that gave out a cursor keeps the values that it shows for 70 s.

**Tests.** Those of `large/tests/lives/readers.rs` on pages, claims and cursors, and
`a_first_page_holds_its_scans_large_values_and_a_cursor_that_has_lost_one_gets_410`. The test of a scan from page to page no longer expects its
keep-alive to go with the last page, which was the bug.
The test of a first page fails if that page begins no keep-alive.
