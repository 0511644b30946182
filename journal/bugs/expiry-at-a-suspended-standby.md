# An expiry in a suspended bucket made a standby differ from its source

**Who found it.** The check of the fixes to standbys.

**How it showed.** The standby lacked a kept null version, if the source had enabled versioning again before the value expired. If a null value expired at both sites, the standby had two markers.

**Cause.** A standby expires values itself, and under suspension its marker erases the key's null version. A restore doesn't count suspension as a rule that deletes. And it knows the standby's own marker only by the expired value beneath it.

**Fix.** From format 6, an expiry under suspension says that it is one. If its value was restored or mirrored, it spares a kept null version, and its marker gets a name. The next restore or comparison destroys that version if the source has.
If the value is the null version itself, it still goes. Its marker then counts as restored, and so makes way for the source's.

**Not done.** Keeping that value too would need no mark on the marker. But a cluster that was rebuilt from a backup would then never free its expired objects.

**Cost.** In such a cluster, a kept null version outlives the expiry of a restored value above it, until the key's next write.

**Tests.** `an_expiry_in_a_suspended_bucket_leaves_a_standby_like_its_source` and `an_expiry_that_erases_a_null_version_at_the_source_does_so_at_its_standby`.
