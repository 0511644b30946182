# A promotion drops arrived changes without asking

**Found by** the round's opening check of copies.

**How it showed.** A mirror had been down for 40 s. It copied 40 saves, and died with the source while a large file still travelled. `--promote` exited 0 with no `--yes`, and dropped the only copies.

**Cause.** The promotion goes by `Part::staged`, which a pass saved only at its end.

**Fix.** A pass that begins over 30 s after the last seal notes its round first. If it then stages nothing, it takes that back.

**Cost.** One more write for each such pass. After a kill, a promotion may ask though nothing had arrived yet.

**Test.** `a_promotion_asks_before_it_drops_the_rows_of_a_pass_that_never_ended` (`cli/tests/cluster/mirror/settings.rs`).
