# A standby kept a destroyed version if the key listed only markers

**Who found it.** The round's third check of the operator's tools. No release had it.

**How it showed.** A value from under no rule was destroyed at the source, and stayed readable at the standby.

**Cause.** A marker's line had no `alias`. So a key with only markers looked as release 0.5.0 lists it, where any undated line may be a null version's.

**Fix.** A marker's line has its version there.

**Test.** `a_destroyed_version_with_no_id_does_not_pass_for_an_old_marker`.

**Cost.** A few bytes in the listing for each marker.
