# A backup to a pipe fails beside a purge

**Found by** the check of the promises before release 0.3.0. It is still open where a key that the backup has sent changes too.

**How it showed.** A purge or a node's failure ended the backup's scan. A file was then begun again, but on a pipe the command failed. What it wrote passes no check.

**Cause.** An archive stands for one point in time. Once the scan has ended, the rest of that point can't be had, and the archive's start has been sent.

**Fix.** The archive is begun again on a pipe too, and `backup/pipe.rs` compares each attempt with checksums of what was sent. It sends only what comes after
that, so the pipe gets exactly the last attempt's archive. This needs no rule for keys, large values, `--since` or buckets. It needs two attempts
to write the same bytes: the archive's own files now have one time, and the salt of the sealed access keys comes from their text, and is no longer random.

**What the rest would cost.** Say that `a` has been sent, `a` and then `z` are overwritten, and a purge erases the old `z`. Every point that has the old `a` has the old
`z`, which is gone. Every point that has the new `z` has the new `a`, and the pipe can't take the old one back. So one of these would have to give:

| Option | Why not |
|---|---|
| Purge waits for backups | Any reader, even with a read-only key, could then keep deleted values on the disks for good. It would not help after a node's failure |
| Go on at a later point regardless | The archive would pass its check, and hold a state that never was |
| Go on at a later point, and append corrections | `tar -x`, earlier releases and a restore from a pipe would bring back keys that were deleted and purged. It needs a new archive format |
| Write the archive to a temporary file first | That is the backup to a file, and needs its room. In `/tmp` that is often memory |

We argued that this has no fix, and a check showed that it doesn't follow. The third option works, at the price of a new format, and of a restore from a pipe that fails at a correction.
The history above also needs a purge, and the backup fails in far milder ones: after a node's failure, if one sent key was overwritten, a new key sorts among the sent ones, or a bucket was made. So it stays a known issue.

**Cost.** One more CRC-64 of what a pipe gets. A new attempt reads again all that was sent, and the pipe is idle meanwhile. Whoever has two backups can tell
whether their access keys are the same. A node of 0.3.0 still seals with a random salt, so a whole backup with access keys through one can't go on.
A later check of the manual found that its error blamed a change all the same. It now names both causes. Sending the first attempt's keys again would let it go on,
but could save a key that had been revoked meanwhile.

**Tests.** `a_backup_to_a_pipe_goes_on_at_a_later_point_if_what_it_has_sent_still_holds`, `a_backup_to_a_pipe_never_joins_two_points`,
`an_attempt_goes_on_only_if_it_begins_with_all_that_was_sent` and `only_the_same_records_under_the_same_secret_share_a_salt`.
The case `backup-to-a-pipe-beside-purge` and `a_backup_to_a_pipe_goes_on_though_its_keys_are_sealed_anew` show the rest, and are expected to fail.
`a_backup_to_a_pipe_names_keys_that_are_sealed_anew_as_a_reason_to_fail` tests the error.

**Since 0.5.0.** What needed a running node in a format before 4 can't happen, as [no link is made with one](../one-earlier-release.md). Its tests and cases are gone.
