# With backups by 0.5.0's command, a standby destroyed a version that its source kept

**Found by** a check of the fixes to restores. No release has it.

**How it showed.** A key had two null versions, and the source destroyed the newer. The standby destroyed the older too, and exited 0.

**Cause.** The older then gets a name at the source. The standby has restored it with no id, and knows it only by its date. Release 0.5.0 lists no date for a named version.

**Fix.** A version with no id stays while its key has an unpaired line with no date.

**Cost.** With such backups, a standby may keep a destroyed null version while it lacks some other version of that key, or has an older named one.

**Test.** `a_version_with_no_id_stays_while_a_line_of_release_0_5_0_may_be_its_own`, seen to fail.
