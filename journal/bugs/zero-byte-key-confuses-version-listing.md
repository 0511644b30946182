# `ListObjectVersions` was wrong for `k` beside `k\0x`

**Found by** the round's fourth check of the interfaces.

**How it showed.** With pages of one or two entries, an old marker of `k` had `IsLatest` beside its value. With a zero byte as the delimiter, only one of its six versions was listed.

**Cause.** `k\0x` lies between `k` and its history. So a page could have `k`'s newest marker and not know of its value, and the folder `k\0` took in its history.

**Fix.** For a marker of a key that is below the page's key marker, the front end asks whether the key has a value. A scan of versions goes on at `k`'s history after the folder `k\0`.

**Left.** A key marker with no version marker must stand for one place in that order. After `k`'s history it skips `k\0x`, and before that the next page would have `k`'s history.
That has [since been fixed](versions-listed-by-where-they-are-stored.md).

**Cost.** One more read for each such key.

**Tests.** `test_a_key_is_listed_whole_though_another_goes_on_from_it_with_a_zero_byte`.
