# A retried delete or copy of the null version applied twice

**Found by** the round's opening check of versions.

**How it showed.** The answer to a delete or a copy with `versionId=null` was lost, and the bucket then got versioning. The retry destroyed or overwrote a later object.

**Cause.** Without versioning, `null` stands for the object itself. The receipt's name was made after that had been resolved, so the two attempts had different ones.

**Fix.** The name depends on the request alone, also for a part that is copied. A retried delete then meets a receipt for another kind of write, and answers from that. It does so before it asks for an owner's key.

A delete's name could not simply change: during an upgrade one attempt may reach 0.5.0. So it changes with format 6, and any attempt that may be a repeat first looks under the old name. That look alone covers the bug before format 6, unless the attempts overlap.

**A gap.** The first fix knew only a plain delete's receipt. The check of this round's fixes got 422 for the repeat of an erasure whose bucket had gone. `a_repeated_delete_of_the_null_version_gets_its_answer_though_the_bucket_is_gone` shows that.

**Tests.** The two `…_applies_once_though_versioning_begins_between_its_attempts`, both seen to fail.

**Cost.** One read for a retried delete of `null`.
