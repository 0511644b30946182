# `recover` drops a moved value if the survivor is a deposed leader

**Found by** the round's check of the fixes to `recover`.

**How it showed.** A range's leader was cut off for 6 s. The others committed a move into the range and a batch that spanned it, and then both their disks were lost.
`recover` exited 0 and named none of those keys. The value, which the survivor had under its old name, was gone, and the batch was half applied. Release 0.7.0 does the same.

**Cause.** The survivor still takes itself for the leader, so it logs the probe of `recover`'s preview, with a stamp later than the batch's `had_by`.
`refound` (`node/src/replicas/force.rs`) applies that entry, and then takes the range's last stamp as proof of the batch, in `kept_moves` and `name_torn_batches`. Only a committed entry's stamp proves that.

**Open.** `cases/deposed-survivor-drops-a-moved-value.py` shows it.
