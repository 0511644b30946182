# A change of a bucket's policy stopped a chain of restores

**Found by** the round's check of the fixes to copies.

**How it showed.** The source changed a policy or CORS rules. A cluster that release 0.7.0 had restored, or that had writes of its own, refused that increment and all later ones. Release 0.7.0 had left the bucket as it was, and gone on.

**Cause.** Only a seal's mark said that the buckets were the last restore's. Release 0.7.0 wrote no digest there, and a client's write ends a mark. A restore that named a bucket didn't note that it had ended.

**Fix.** The note of the last restore has a digest of each bucket, and one that still matches follows the chain (`backup/src/restore/buckets.rs`). Among other keys, its old policy goes before the values, and the new one comes after the deletes, unless clients have written to the bucket.
With no digests, a bucket follows unless it would turn public, and the command prints what it had. A bucket that is only named no longer stops the next increment.

**Cost.** A new policy costs a listing of its bucket, and the bucket has none during that restore.

**Test.** `a_bucket_follows_its_chain_among_other_keys_unless_that_would_publish_a_client_s_object` and `a_bucket_of_which_release_0_7_0_has_noted_nothing_follows_its_chain_unless_it_would_turn_public`.
