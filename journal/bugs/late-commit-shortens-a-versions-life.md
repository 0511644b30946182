# A write that commits late shortens the life of the version that it replaces (open)

**Found by.** Seed 2100725 of `b1958a91`, as `expired early`.

**How it showed.** Under `--for 8s`, a value was still current at 27.9 s, and its kept version was gone at 35.3 s.

**Cause.** `for` counts from the time in the log entry that replaced the value. That entry had 23.4 s, and took over four seconds to commit, on slow links.
If a range has no majority for longer than `for`, and such an entry then commits, the version goes at once.

**No fix has been tried.** Replicas must agree on the time, and none is in the log for the commit. The sweep could spare a range's versions by as long as its last entries took to commit, which needs a stored field.

**Test.** `a_version_is_kept_for_its_time_though_the_write_that_replaced_it_committed_late`, which is expected to fail.
