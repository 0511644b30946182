# A replaced null version stayed at the first site

**Found by** the round's third check of histories.

**How it showed.** After an orderly switch, a put under suspension replaced a kept null version. The first site, which had written that version, kept it, and `--once --overwrite` exited with 0.

**Cause.** [An earlier fix](mirror-replaces-the-targets-own-null-version.md) spares the target's own null versions. Those go only if the source has a tombstone for them, and only an erasure by id left one.

**Fix.** Any write that replaces a kept null version leaves a tombstone. Our first fix missed prefix deletes and batches across ranges. An intent now says so itself, since its resolution doesn't know the format.

**Tests.** `a_null_version_that_is_replaced_after_a_switch_goes_at_the_site_where_it_was_written`, with a put, a prefix delete and a batch across ranges.

**Cost.** One tombstone for each such version, and one field of format 6 in `Keeping`.
