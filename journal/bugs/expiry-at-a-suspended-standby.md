# An expiry in a suspended bucket makes a standby differ from its source

**Who found it.** The check of the fixes to standbys. It is still open.

**How it showed.** The standby lacked a kept null version, if the source had enabled versioning again before the value expired. If a null value expired at both sites, the standby had two markers.

**Cause.** A standby expires values itself, and under suspension its marker erases the key's null version. A restore doesn't count suspension as a rule that deletes. And it knows the standby's own marker only by the expired value beneath it.

**No fix was tried.** It was found too late. A standby that expires no restored value until it takes over would end both.

**Test.** `an_expiry_in_a_suspended_bucket_leaves_a_standby_like_its_source` shows the first, and is expected to fail.
