# A mirror sends a large value to a full target again and again

**Found by** the round's second check of the operator's tools.

**How it showed.** The target had no room for a file of 80 MiB. The mirror read and sent some hundreds of MiB in each ten seconds, for as long as it ran.

**Cause.** A pass forgets that the target was full (`Transfer::is_full`, in `copy/src/transfer.rs`), and the next begins 0.4 s later. The target refuses a large value only once its pieces have filled the disk.

**Fix.** After a refusal, the process sends no value of that size or more for a second for each 4 MB that was refused, and for an hour at most. An `--install-now` or a restart of the mirror ends the pause. Deletes go on.

**Cost.** The mirror may notice new room only after that pause.

**Test.** `a_large_value_that_a_full_target_has_refused_is_not_sent_again_at_once`.
