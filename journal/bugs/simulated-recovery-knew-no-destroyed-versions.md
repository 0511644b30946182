# The simulator took a version that a destruction had brought back for a loss

**The check was wrong.** Found by seed 9511011 of 0.7.0, `unannounced loss`, and probably by seed 1270 long before.

**How it showed.** A leader that was cut off logged the destruction of the two newest versions that it had. The other nodes were lost, and `recover` applied that log, as documented. The version below became current. Both previews had named the key.

**Cause.** The record leaves destructions out, since clients destroy only past versions. But a past version may be the newest that a survivor has.

**Fix.** The record keeps the destructions that were sent, and the order of versions that listings have shown. An older value passes only if a preview named its key, and a destruction was sent for each version above it, up to one that the survivor may have had as its newest.

**Test.** With this check, the seed passes on the code of 0.7.0.
