# After a promotion, the date of a lost value passed for the one before it

**Who found it.** A check of copies, before their release.

**How it showed.** A client read a value at the source, which then failed before that was copied. At the promoted site, `If-Modified-Since` with its date got 304, and a range with `If-Unmodified-Since` got the older value's bytes.

**Cause.** A copied value doubts only the dates up to 15 s after it arrived.

**Fix.** `--promote` gives each of the prefix's ranges a blind span, from the last cut until 15 s later than itself. A switch loses no write, and a plain restore installs its values just before it ends, so they add none.

**Test.** `the_date_of_a_value_that_never_arrived_holds_for_none_once_a_copy_is_promoted`.

**Cost.** Some needless 200s and 412s, also for the other keys of the ranges at the prefix's ends.
