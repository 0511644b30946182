# A public link with a repeated parameter gets 400

**Found by** the round's first check of clients.

**How it showed.** `?utm_source=mail&utm_source=web` on a public object got `InvalidArgument`.

**Cause.** `answer` in `s3/src/lib.rs` runs `screen::check_fields` on all parameters of an unsigned get, also on those that it then ignores.

**Fix.** Only `partNumber`, which such a get heeds, is refused if it comes twice.

**Test.** `a_public_link_may_repeat_a_parameter_that_means_nothing`, seen to fail.
