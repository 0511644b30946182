# A standby from format 4 refused every change

**Found by** the round's opening check of upgrades, in release 0.5.0.

**How it showed.** After the manual's step, all 20 changes of the next backup were skipped. And while 0.4.0 still ran on some nodes, two of three restores failed.

**Cause.** Format 4 doesn't mark a value as restored, and a second restore left equal values as they were. The command also guessed the format from errors, and 0.4.0 gives others than it expected.

**Fix.** An equal value with the saved date, another version and no mark is put again. The command reads the active format once, and asks format 4 for no note and no version.

**Test.** `a_standby_from_format_4_takes_changes_once_its_chain_has_been_restored_again`.
