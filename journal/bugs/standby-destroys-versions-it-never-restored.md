# A restore destroyed versions that no backup of its chain had ever had

**Found by** the second check of backups and the mirror.

**How it showed.** A standby lost the history of keys that a client had put with `Oncekv-Modified`, or that `--into` had brought. So did a live cluster at its second `restore --overwrite`.

**Cause.** Any version with a given date counted as restored by this chain.

**Fix.** A restored version has an id that is not its own version, or is a null version without the mark of a client's put. A key that the backup lacks is spared under a longer prefix with a note. Notes have hashed names, so the cluster keeps their prefixes' lengths.

**What is left.** A null version that a client dated in format 5, or a dated one that was brought back, still passes for restored.

**Test.** `a_standby_destroys_no_version_that_a_client_has_dated_or_another_restore_has_brought`.
