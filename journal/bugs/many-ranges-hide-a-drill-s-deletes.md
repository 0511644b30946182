# With many ranges, `--overwrite` lists only some of the target's deletes

**Found by** the round's second check of the operator's tools.

**How it showed.** Both sites had over 160 ranges with bounds of 1,000 bytes. The target was promoted, and its clients deleted 167 keys. `--resume --overwrite` listed 65 of them.
With `idle`, a mirror of equal sites sent 109 values again, as it does in every round.

**Cause.** `plan_point` (`copy/src/site.rs`) cuts a point to 128 KiB, and a part's is cut to 16 KiB, by lowering stamps. That is safe for a scan of changes, which only repeats some. But `removed` (`copy/src/overwrite.rs`) takes a row above the lowered stamp for one that the target never had.
And a part's stamps stay low for as long as its quietest range does.

**Fix.** `removed` goes by `Point::upper_bound`, which for a point that was cut short is its greatest stamp.

**Cost.** With such a point, the list may also have a key that is only new at the source.

**Test.** `a_fitted_point_s_upper_bound_covers_the_stamps_that_it_has_lowered` (`types/src/points.rs`).

The idle mirror has [a fix of its own](many-ranges-make-an-idle-mirror-resend.md).
