# Backups and restores never finished on slow links

## Who found it

The round's opening check of backups, restores and upgrades. The check of what the code assumes of libraries found the two with
buckets.

## How it showed

`--since` failed after 85 s at a destination of 1.5 MB/s. A backup to a bucket at 5 Mbit/s began again for ever, or timed out. One
broken connection ended a restore whose part had been coming for three minutes.

## The cause

A backup of changes left its cursor unused while it wrote. A job read nothing from its scan while its pieces were being sent, so
the node closed that as silent. The storage library counts a whole upload as silence, and resumes a download only in its first 180
s, and ten times.

## The fix

A task uses the cursor every 5 s. A backup's scans read ahead while their reader is busy (`crates/client/src/ahead.rs`): each
second they take 1/320 of what is left of 32 MiB, so the pace settles at the destination's. Uploads have a client of their own,
which leaves dead connections to TCP's timeout. A download goes on by range, for as long as each attempt brings more.

## Fixes that failed, and wrong guesses

Fewer pieces in flight would shorten each wait, but sixteen jobs would still wait in turn for minutes. Spooling a part to disk
would need 4 GiB for each job. Pacing the writer doesn't reach the connection, since values of up to 16 MiB are read whole.

## What it cost

Up to 32 MiB more for each scan, while its destination is slow. A bucket that takes a piece and never answers is waited for for
two hours.

## Which test shows it

In `crates/cli/tests/cluster/backup_faults.rs`: `a_backup_of_changes_keeps_its_scan_while_its_destination_is_slow` and
`a_download_from_a_bucket_goes_on_after_any_number_of_breaks`. Also `an_upload_may_take_many_minutes` in
`crates/backup/src/bucket.rs`, and `a_scan_that_reads_ahead_keeps_moving_while_its_reader_is_busy` in
`crates/client/tests/attempts.rs`.
