# A busy range outran every copy of it

**Found by** seeds 8498, 15695 and 25858. A node got an empty disk under load, and its range was still degraded after 90 s. Release 0.4.0 has the same rule.

**Wrong guess.** Slow disks were blamed, and a change to how placement judges them. That change had only shifted the seed. The logs showed a copy that ended every 0.3 to 4 s, for all of the 90.

**Cause.** A leader kept its log for a copying follower only up to twice the usual limit. If more was written during the copy, the follower had to copy again.
A copy has costs that don't shrink with the changes: round trips, a walk over the receipts, and a checkpoint. Once those took longer than the log lasted, no copy was the last.
On the smallest nodes that log is 8 MiB.

**Fix.** A follower that has finished a copy and needs another may keep the log up to 128 MiB, as on the largest nodes (`node/recovery/log_claims.rs`).
The claim now lasts until the follower is near its leader. It had ended 5 s after the last page, though a long log takes longer to send.

| Option | Verdict |
|---|---|
| The follower takes entries while it copies | Not built. A replica that is not whole would have to store entries that it may not acknowledge |
| The leader holds writes until the copy ends | Not built. Saves would wait for seconds |
| Every copy may keep 128 MiB | A first copy is long, and the keys of trimmed entries take far less memory than the entries |

**Test.** `a_follower_catches_up_though_more_is_written_during_each_copy_than_the_log_keeps`.
