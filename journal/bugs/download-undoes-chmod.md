# A download undid a `chmod` that was made while it ran

**Found by** a later check of the fixes to downloads.

**How it showed.** A file was closed with `chmod 600` during `get`, and was 644 again afterwards. No release had this.

**Cause.** The new file got the old one's rights when the download began.

**Fix.** It gets them just before the rename, and is its owner's alone until then.

**Cost.** Another user's file with several hard links is refused after the download, and not before. If the old file has gone by then, the new one has mode 600.

**Test.** `a_chmod_during_a_download_stands` in `crates/cli/src/data/target.rs`.
