# A copy's source in plain UTF-8 got no answer

**Found by** the round's opening check of guards and stress.

**How it showed.** The connection closed, and the node logged a panic.

**Cause.** The header was made again from its text, by a call that takes only ASCII.

**Fix.** It is percent-encoded first, so the copy works.

**Cost.** None.

**Tests.** `a_copy_may_name_its_source_in_plain_utf_8`.
