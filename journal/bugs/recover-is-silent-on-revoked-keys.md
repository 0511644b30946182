# `recover` brought a revoked access key back, and didn't say that it might

**Found by** the last check of the operator's tools.

**How it showed.** A key was revoked while one node was down, and the other two were then lost. After `recover`, the key's put got 200.

**Cause.** A revocation is a write, and the kept copy lacked it. The preview spoke only of "deleted keys".

**Fix.** If the list of access keys is among what is recovered, the preview says so, and to check `oncekv key list`. The key itself still returns: in that history, no survivor has heard of the revocation.

**Cost.** None.

**Test.** `the_preview_says_that_a_revoked_key_may_return`.
