# Listings of versions had too much or too little beside a zero byte

**Found by** two checks of release 0.6.0.

**How it showed.** `ListObjectVersions` after `k` left out `k\0x`, and after `k\0x` it had `k`'s kept versions. A scan from `a/last%00` listed the folder `a/`,
if `a/last` had a kept version. One that ended at `b%00/y` listed `b\0/` for a key beyond that.

**Cause.** The kept versions of `k` are stored after all keys that begin with `k\0`. Bounds and markers are about clients' keys, but nodes took them for places in
the stored order. Front ends dropped stray rows afterwards, which can't undo a folder, nor bring back what was skipped.
[An earlier entry](zero-byte-key-confuses-version-listing.md) held that only another stored order could mend it. That was wrong.

**Fix.** From format 7 a scan of versions names its clients' keys (`Scan::keys`), and a node seeks past the rows of any other. A listing then sorts its page by key.
Only the keys from which its last one goes on can have versions beyond its end, and it reads those from the same cut.

| Other way | Why not |
|---|---|
| Do it in the S3 front end, with no new field | It needs seeks within one cut for nearly every page, and so a scan of all the bucket's ranges |
| Give scans over HTTP that order too | A cursor is a place in the stored order, and backups of 0.6.0 rely on the documented one |
| Store a zero byte as `00 ff` | It rewrites keys |

**Left.** `k` still takes no write under a rule if a range [ends among those keys](range-ends-just-after-a-key.md). No rule ends that without moving rows:
they may be too many for one range, and `k`'s history lies after them.

**Cost.** One more read of the cut for each zero byte in a full page's last key.

**Tests.** `versions_are_listed_key_by_key_from_any_marker_though_keys_go_on_from_others_with_a_zero_byte` and
`a_scan_of_versions_lists_a_folder_only_for_keys_within_its_bounds`, seen to fail. The simulator compares such pages and scans with a model.
