# After `recover` at a mirror's target or a standby, a large value stayed broken

**Found by** reading the new copies, before their release.

**How it showed.** `recover` at the target lost some of a large value's pieces. `--once` then succeeded, and so did a restore at a standby, but the value couldn't be read, and a put of it got 409.
A promotion called that state whole.

**Cause.** There were three. A comparison went by rows, and the row was whole: its pieces lie in other ranges. If only those had been recovered, no comparison even began.
And a broken value that became a kept version took its own row's manifest, and was not sent.

**Fix.** A plan remembers the eras of the pieces' ranges. `--once`, a restore and a promotion look at them, and a running mirror does every 10 s. A round doesn't, since a small prefix would then
cut all of a large cluster's pieces several times a second. A comparison, a restore, and a row that is staged without its bytes have the target look for each piece, and the value is sent if one is missing.

A note that `recover` writes would have cost nothing. But the range of the notes may be down just then, and the command may be killed before it writes.

**Test.** `large_values_whose_pieces_recover_takes_from_a_target_or_a_standby_are_copied_again`. The runs of two sites draw large values beside a `recover` at the target.
