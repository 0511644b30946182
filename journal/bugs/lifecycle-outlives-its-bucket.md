# A lifecycle that no API showed deleted a new bucket's objects

**Found by** the round's opening check of rules, versions and S3.

**How it showed.** A lifecycle was set while its bucket was deleted and made again. 8 of 12 new buckets then deleted their objects. At a mirror's target, one outlived its bucket with no race.

**Cause.** A deletion went by the record that it had read at its start, and a creation by a leased copy. They dropped only rules with the bucket's own date. Nothing stopped a change that had already found the bucket.

**Fix.** Each write of a bucket's rules reads that table, then the bucket, and fails if the table has been written since. A deletion ends with such a write, and a creation begins with one. A sweep drops, and logs, a lifecycle that has had no bucket for 30 s. One batch for both tables would leave no stray after a crash, but batches take no system keys, and restores and mirrors write the tables apart anyway.

**Cost.** Each creation and deletion of a bucket writes the table of rules. After a deletion that got 504 and is not repeated, its lifecycle may last for a minute.

**Tests.** `a_lifecycle_that_is_set_during_its_bucket_s_deletion_goes_with_it` and `a_stored_lifecycle_that_no_bucket_shows_is_dropped_and_its_date_of_the_year_10000_is_read`.
