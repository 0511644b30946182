# Replacing the authority made a new admin key unasked

**Found by** a later check of the operator's tools, which followed the manual word for word.

**How it showed.** After the manual's steps, `secrets/admin.key` got 401. A node that was added later had that key, and the others the old one.

**The cause.** `oncekv secrets` made a key with each authority, and failed if one was there already, though its own comment said that it would keep it.

**The fix.** It keeps a key that is there, and the manual says to put the old one there.

**What is left.** Nodes don't compare their admin keys, since they differ while the key is being changed.

**The cost.** None.

**Test.** `a_new_authority_keeps_the_admin_key_that_is_put_beside_it`.
