# A sound backup was called damaged

**Found by** the round's opening checks, in release 0.5.0.

**How it showed.** `check-backup` said so of one that `zstd --long=30` had packed.

**Cause.** Every error of the decoder was taken for damage, also its refusal of a window of over 128 MiB.

**Fix.** That refusal is named, with the command that unpacks the file. Allowing the window was tried first, and dropped: a small file could then take 2 GiB of memory.

**Cost.** None.

**Test.** `a_backup_that_was_packed_with_a_large_window_is_not_called_damaged`.
