# A change of a bucket's policy stopped a chain of restores

**Found by** the round's check of the fixes to copies.

**How it showed.** The source changed a policy or CORS rules. A cluster that release 0.7.0 had restored, or that had writes of its own, refused that increment and all later ones. Release 0.7.0 had left the bucket as it was, and gone on.

**Cause.** Only a seal's mark said that the buckets were the last restore's. Release 0.7.0 wrote no digest there, and a client's write ends a mark. A restore that named a bucket didn't note that it had ended.

**Fix.** The note of the last restore has a digest of each bucket, and one that still matches follows the chain (`backup/src/restore/buckets.rs`). Among other keys, it may lose its policy, before the values come, but [gets no new one](chain-publishes-another-restore-s-objects.md).
With no digests, [the same holds](increment-widens-a-local-policy.md), and the command prints what it had. A bucket that is only named no longer stops the next increment.

**Cost.** In those two cases, a policy that the source has changed still stops the chain until the operator sets it too.

**Test.** `among_other_keys_a_bucket_loses_its_policy_with_its_chain_but_gets_no_new_one` and `a_bucket_of_which_release_0_7_0_has_noted_nothing_may_lose_its_policy_but_gets_no_other`.
