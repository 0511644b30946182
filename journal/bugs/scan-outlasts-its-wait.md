# A scan of changes outlasted its wait

**Found by** the round's third check of the core.

**How it showed.** Under cut links, a request with `wait=2s` once took 17.8 s. Its answer was right.

**Cause.** The wait's end was watched only between scans, and a scan waits for a leader that is cut off. That run did not repeat, so we know of this cause by reading, and by a test in which the wait ended 6 s late.

**Fix.** The wait's time, a node's stop and the client's leaving now end a later scan too. The reader gets its last point. The request's first scan still takes as long as any scan may, since its error must reach the client.

**That covered only a later scan's first page.** The round's fourth check of the core saw waits of 15 to 20 s in three of eight records. A later page is tried for 20 s, and its failure broke the answer off.
Now all of a later scan, up to its first change, is given up at the wait's end or at an error. We don't know that this was the cause in those records: it may have been their first scans.
To cut those short too would tell a reader "no change" for as long as one range of its span is down, though the others change.

**Cost.** A change that comes in a wait's last moment is left for the next request.

**Tests.** `a_wait_ends_at_its_time_though_a_scan_is_under_way`, and `a_wait_ends_in_time_with_its_point_though_a_later_page_fails`, seen to fail.
