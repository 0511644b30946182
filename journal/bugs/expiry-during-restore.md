# Expiry cut a restored history short

**Found by** restoring 8,000 versions that were past their expiry, before any release kept versions.

**How it showed.** 148 were missing, with stray markers in their place, and the command succeeded.

**Cause.** A restore makes each old version current for a moment. The leader expired some just then, and the restore took its next failed condition for a client's write.

**Fix.** A key that has lost its value meanwhile is taken up again where its history ends, once the new marker has been destroyed. Only a key that has another value is left alone.

**Rejected.** Writing straight into a history would need a command of its own, with a place among the stamps.

**Test.** `versions_that_are_past_their_expiry_are_all_restored`.
