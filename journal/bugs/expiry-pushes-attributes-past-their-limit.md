# One value's attributes stopped every restore and mirror

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A restoring put with 8 KiB of attributes, among them an expiry of `99999s`, was taken. `restore` then refused the whole backup, and the mirror never ended.

**Cause.** The leader rewrites that expiry as a date of 13 digits, after the size has been checked.

**Fix.** `attributes_fit` doesn't count the expiry's text, so what fits before the leader fits after it. Refusing that form would have left the stored values as they were. A content type with a control character, which no get could return, is now refused too.

**Cost.** None.

**Tests.** `a_cluster_at_the_limits_of_keys_attributes_rules_and_buckets_can_be_copied`.
