# A mirror sends a large value to a full target again and again

**Found by** the round's second check of the operator's tools.

**How it showed.** The target had no room for a file of 80 MiB. The mirror read and sent some hundreds of MiB in each ten seconds, for as long as it ran.

**Cause.** A pass forgets that the target was full (`Transfer::is_full`, in `copy/src/transfer.rs`), and the next begins 0.4 s later. The target refuses a large value only once its pieces have filled the disk.

**Open.** `cases/full-target-is-sent-a-large-value-for-ever.py` shows it.
