# A wait for changes outlasted its time on a node that was cut off

**Found by** the round's opening check of the clients' record.

**How it showed.** A wait of 2 s found changes, and its node was cut off while it sent their values. The reader heard nothing for over 20 s, while the other nodes served.

**Cause.** Any scan's later pages wait 20 s for a majority, since an answer that has begun can't become a 503. A wait's time bounded its later scans only up to their first change.

**Fix.** After the wait's time, a page that finds no majority breaks the answer off. That took 4.1 s. A scan that gets on is not cut short, and [a first scan](scan-of-changes-outlasts-its-wait.md) keeps its 20 s.

**Cost.** An outage of over 4 s just then makes the reader ask again from its old point.

**Test.** `a_later_scan_that_is_cut_off_amid_its_changes_breaks_off_at_the_wait_s_time`, seen to fail.
