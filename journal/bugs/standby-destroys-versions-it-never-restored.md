# A restore destroyed versions that no backup of its chain had ever had

**Found by** the second check of backups and the mirror.

**How it showed.** A standby lost the history of keys that a client had put with `Oncekv-Modified`, or that `--into` had brought. So did a live cluster at its second `restore --overwrite`.

**Cause.** Any version with a given date counted as restored by this chain.

**Fix.** A restored version has an id that is not its own version, or is a null version without the mark of a client's put. A key that the backup lacks is spared under a longer prefix with a note. Notes have hashed names, so the cluster keeps their prefixes' lengths.

**The first fix had two gaps,** which a check of it found. A client's version that was brought back has another id too, so from format 6 it gets a mark. And a prefix's first restore wrote its note only at its end. The script for that held back the first write of the note, which now comes before any value, so it was changed to hold the last.

**Format 5 left no mark** on a version that was brought back. But its blob is still named by its id, which a restored one's never is, so a scan now goes by that too. A purge that rewrites the blob takes this sign away.
The test is `a_standby_spares_a_dated_version_that_a_client_has_put_and_brought_back_in_format_5`.

**What is left.** A null version that a client dated in format 5 still passes for restored. A restore in that format stored just the same item, and a backup doesn't say what its source once had. So the standby must spare both or neither.
Sparing both would keep for good what a source has destroyed, which is far more common, and a refusal would fail every later restore. `a_standby_spares_a_null_version_that_a_client_has_dated_in_format_5` is expected to fail.

**Test.** `a_standby_destroys_no_version_that_a_client_has_dated_or_another_restore_has_brought`.
