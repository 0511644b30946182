# A backup's last blocks passed `check-backup`

**Found by** a later check of the operator's tools, which cut off a backup's start at each block.

**How it showed.** From one block on, the rest passed as another program's archive, of one file: `.oncekv/summary.json`.

**Cause.** Our members are known by their extended headers. That cut fell just after the last of them.

**Fix.** Another program's archive may not begin with that file. An unpacked backup that is packed again begins with something else.

**What is left.** The last file of a backup by 0.1.0, without its extended header, is a tar archive like any other. The check says that it is another program's.

**Cost.** None.

**Test.** `no_end_of_a_backup_passes_for_another_programs_archive`.
