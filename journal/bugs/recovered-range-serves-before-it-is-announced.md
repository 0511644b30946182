# A recovered range served before the survivors had stored it

**Found by** reading.

**Why it matters.** Lost nodes that return serve their old range if the silent nodes are too few to have run `recover`. That rests on every survivor knowing of it. If the recovering node served, and
then fell silent before it had told the others, those gave the lost nodes leave.

**Fix.** The new replica is silent, as after a long absence, and its node's rounds of questions tell the survivors before they end that. So a restart in between changes nothing. It needs no stored mark:
a range is new while its last stamp is that of its recovery.

**Cost.** A survivor that dies just then keeps the range silent. A vouch doesn't end that, since the node could return and give the lost ones leave. A second `recover` gives it up too, and loses nothing.

**Tests.** `a_recovered_range_serves_nothing_until_every_survivor_has_stored_it`, and the story after it.
