# A scan of changes outlasted its wait

**Found by** the round's third check of the core.

**How it showed.** Under cut links, a request with `wait=2s` once took 17.8 s. Its answer was right.

**Cause.** The wait's end was watched only between scans, and a scan waits for a leader that is cut off. That run did not repeat, so we know of this cause by reading, and by a test in which the wait ended 6 s late.

**Fix.** The wait's time, a node's stop and the client's leaving now end a later scan too. The reader gets its last point. The request's first scan still takes as long as any scan may, since its error must reach the client.

**Cost.** A change that comes in a wait's last moment is left for the next request.

**Tests.** `a_wait_ends_at_its_time_though_a_scan_is_under_way`.
