# A restore destroyed versions that no backup of its chain had ever had

**Found by** the second check of backups and the mirror.

**How it showed.** A standby lost the history of keys that a client had put with `Oncekv-Modified`, or that `--into` had brought. So did a live cluster at its second `restore --overwrite`.

**Cause.** Any version with a given date counted as restored by this chain.

**Fix.** A restored version has an id that is not its own version, or is a null version without the mark of a client's put. A key that the backup lacks is spared under a longer prefix with a note. Notes have hashed names, so the cluster keeps their prefixes' lengths.

**The first fix had two gaps,** which a check of it found. A client's version that was brought back has another id too, so from format 6 it gets a mark. And a prefix's first restore wrote its note only at its end. The script for that held back the first write of the note, which now comes before any value, so it was changed to hold the last.

**What is left.** A version that a client dated in format 5 still passes for restored, if it is a null version or was brought back then.

**Test.** `a_standby_destroys_no_version_that_a_client_has_dated_or_another_restore_has_brought`.
