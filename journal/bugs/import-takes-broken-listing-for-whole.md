# `import` took a broken page for the end of the listing

**Found by** the round's opening review of the code.

**How it showed.** A mock answered 200, with ten rows and an `Error` element. `--overwrite` deleted 90 of 100 objects, and exited 0.

**Cause.** `IsTruncated` defaulted to false, and unknown elements were skipped.

**Fix.** A page needs `IsTruncated`, and no `Error`. Any other is asked for again, and then fails the run.

**Test.** `a_page_that_has_an_error_or_no_end_is_asked_for_again`, seen to fail.
