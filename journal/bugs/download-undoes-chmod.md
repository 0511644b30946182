# A download undid a `chmod` that was made while it ran

**Found by** a later check of the fixes to downloads.

**How it showed.** A file was closed with `chmod 600` during `get`, and was 644 again afterwards. No release had this.

**Cause.** The new file got the old one's rights when the download began.

**Fix.** It gets them just before the rename, from the file that it opened at the beginning, and is its owner's alone until then.

**A fix that failed.** It first took them from whatever had the name at the end. A check of that put a private download into another user's open file,
and left a rotated log's successor to root alone.

**Cost.** Another user's file with several hard links is refused after the download, and not before.

**Tests.** `a_chmod_during_a_download_stands` and [the next fix's](download-meets-a-successor.md), in `crates/cli/src/data/target.rs`.
