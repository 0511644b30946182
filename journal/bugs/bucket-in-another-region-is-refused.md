# `CreateBucket` refused every region but `us-east-1`

**Found by** a trial beside MinIO and SeaweedFS, which take any, and again by Ceph's s3-tests.

**How it showed.** An SDK that is set to `eu-west-1` could sign every request, and got `InvalidLocationConstraint` for a new bucket.

**Fix.** The region is ignored there, as it is in signatures. A bucket still reports `us-east-1`.

**Rejected.** Keeping the region in the bucket's record would change a format, for a value that decides nothing.
