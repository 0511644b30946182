# A backup had the rules of another time than its keys

**Found by** reading, in the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** An expiry that was lengthened just before a backup's scan began was saved at its old length. A restore would expire keys that the source keeps.

**Cause.** One archive read the rules before its scan, and a backup in parts after all of its scans.

**Fix.** The rules are read before and after the scan is opened, and it is opened again if they differ. A backup in parts has those of its closing archive.

**Cost.** One more request. A backup fails if the rules change during each of 100 openings in a row.

**Test.** `a_backup_has_the_rules_of_its_point`.
