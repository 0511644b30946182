# A public link with a repeated parameter gets 400

**Found by** the round's first check of clients.

**How it showed.** `?utm_source=mail&utm_source=web` on a public object got `InvalidArgument`.

**Cause.** `answer` in `s3/src/lib.rs` runs `screen::check_fields` on all parameters of an unsigned get, also on those that it then ignores.

**Open.** `cases/public-link-with-a-repeated-parameter.py` shows it.
