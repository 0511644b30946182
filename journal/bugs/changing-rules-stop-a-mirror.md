# A mirror sealed nothing while rules kept changing

**Found by** the round's check of the fixes to copies.

**How it showed.** With the source 80 ms away, five changes a second gave a lag of 12.6 s in a run of 15 s. Release 0.7.0 had 1.3 s.

**Cause.** A round needs the same settings before and after its cut, and its three requests spanned two round trips between the sites. By reading, a part with a backlog never went on either, as the settings were always newer than the staged ones.

**Fix.** After a miss, a node of the source does the three steps itself, up to four times (`Read::CutWithSettings`). A part with a backlog takes its cut, and waits for the next round to stage the settings.

Sealing the more lenient of the two settings would always have gone on, but with a state that the source never had.

**Cost.** Changes that come faster than a node can take a cut still hold a mirror up.

**Test.** `a_mirror_seals_although_a_rule_changes_within_each_of_its_round_trips`.
