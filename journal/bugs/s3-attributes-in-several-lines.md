# `GetObjectAttributes` refused a list in several lines

**Found by** the round's opening check of versions, listings and readers, in release 0.5.0.

**How it showed.** A request as the SDK for Go sends it got 400.

**Cause.** Every `x-amz-` header but metadata was taken for a single value.

**Fix.** The lines of the two headers that are lists are joined first, as a signature joins them.

**Cost.** Two look-ups among each S3 request's headers.

**Test.** `the_attributes_that_are_asked_for_may_have_a_line_each`.
