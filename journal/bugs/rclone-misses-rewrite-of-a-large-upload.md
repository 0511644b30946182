# rclone got the MD5 of a large value's earlier bytes

**Found by** the round's second check of the clients.

**How it showed.** rclone uploaded a file in parts, which stores its MD5 as metadata. A program got it, changed it, and put it with the attributes that it had read. `rclone sync --checksum` kept the old bytes.

**Cause.** We believed that attribute on a large value, on the wrong guess that such a value's attributes can't outlive its bytes, as it can't be edited.

**Fix.** rclone gets a computed MD5 for every value that has no S3 ETag, whatever its size and attributes.

**Rejected.** To drop the attribute from a put that also brings S3's ETag. The same program's second save brings none.

**Cost.** A put can no longer spare the node that read by giving the MD5.

**Test.** The cluster test of rclone's MD5 for a large value now puts an outdated one too. It was seen to fail.
