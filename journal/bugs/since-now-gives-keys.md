# `since=now` gave keys, and `watch` then ended

**Found by.** The round's third check of clients and connectors.

**How it showed.** Beside batches across ranges, a quarter of all starts of `watch` failed with "needs format 5". That was new since 0.5.0, from the fix that lets `watch` go on after a broken scan.
A backup in parts and a restore's note silently got no point in the same way.

**Cause.** A scan adds the keys of batches that are committed but not resolved, whatever its point. Three callers read one line of a scan since now, and expected its point there.

**Fix.** Such a scan gives no key. Those keys get later stamps as they are resolved, so the next scan has them. The callers share `Scan::current_point`, which reads to the end, as nodes of 0.5.0 need. It costs nothing.

**Tests.** `a_scan_since_now_gives_no_key_under_a_stream_of_batches`, seen to fail, and `the_current_point_is_found_behind_the_keys_that_an_earlier_release_gives`.
