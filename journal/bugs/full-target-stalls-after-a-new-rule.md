# A full target gets no deletes once a rule has changed at the source

**Found by** the round's check of the fixes to copies. Release 0.7.0 doesn't have it.

**How it showed.** A mirror's target was full, and the source got a new rule. Deletes at the source and `--install-now` then freed nothing, and the lag kept growing. A full standby likewise refused a backup that had only deletes.

**Cause.** Changed settings are stored in a new note before any row is staged (`stage_settings`, in `copy/src/settings.rs`). A full cluster refuses that note, so no round begins. A standby's restore always stores one.

**Open.** `cases/full-target-stalls-after-a-new-rule.py` shows it.
