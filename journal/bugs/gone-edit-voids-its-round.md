# An edit whose caller was gone held up its key

**Found by** a check of the new scheduler, before any release. Beside clients with a timeout of 8 ms, patient clients got a tenth of their appends through.

**Cause.** Later edits of a round built on the dead one. The scheduler refused that at the next tick, which voided them all.

**Fix.** Such an edit is refused before it is planned, and the scheduler takes out a write whose caller is gone as soon as its turn comes.

**Test.** `appends_whose_callers_are_gone_hold_up_no_other_append_to_the_key`.
