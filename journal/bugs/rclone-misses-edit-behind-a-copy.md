# rclone missed an edit once `CopyObject` had copied it

**Found by** a check of the round's first fixes, in its part on clients.

**How it showed.** rclone uploaded a file, a `PATCH` changed one digit, and S3 copied it. `rclone sync` of the copy kept the old bytes, and exited 0.

**Cause.** An edit keeps the date and the MD5 that rclone notes in the metadata. We hide them while a value has no S3 ETag, but a copy gets one.

**Fix.** A copy of a value with no S3 ETag drops those two.

**Cost.** It also drops them where a put through HTTP gave them rightly. The copy's ETag is then its MD5, and its date the copy's.

**Test.** `a_copy_of_an_edited_value_drops_what_rclone_noted_of_its_earlier_bytes`, seen to fail.
