# A full target gets no deletes once a rule has changed at the source

**Found by** the round's check of the fixes to copies. Release 0.7.0 doesn't have it.

**How it showed.** A mirror's target was full, and the source got a new rule. Deletes at the source and `--install-now` then freed nothing, and the lag kept growing. A full standby likewise refused a backup that had only deletes.

**Cause.** Changed settings are stored in a new note before any row is staged (`stage_settings`, in `copy/src/settings.rs`). A full cluster refuses that note, so no round begins. A standby's restore always stores one.

**Fix.** If that note is refused for lack of room, the plan says `only_removes`, and the round or the restore goes on with removals alone. No rule or policy can harm a row that has gone. Even a moved value waits, though it needs no room, as its new name may lie under an outdated rule. Each round tries the note again.

**Cost.** A full standby whose settings have changed can't seal. Its restore stages the deletes, and `--install-now` installs them.

**Test.** `a_target_with_no_room_for_new_settings_gets_deletes_and_nothing_else` and `a_standby_with_no_room_for_settings_takes_an_increment_of_deletes`.
