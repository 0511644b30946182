# The soak told only the first of its wrong answers, and excused too much

**Found by** the round's opening check of the seeds and the soak, and its reading of the checks.

**How it showed.** The last soak of 0.5.0 stopped on four unexpected answers. Only the first was printed, and none was saved, so three can never be traced.

**Cause.** `Record::check` printed one, and `Record::save` left the list out. The first answer was a fault of the check: nodes judge a signature's age by most
clocks, and the check asked only whether the node's own was wrong. In turn it excused any 403 from such a node, and took a 409 for a batch, a scan of changes or a
conditional S3 write even in format 5.

**Fix.** All wrong answers are printed and saved. A 403 is excused only if it is about the signature's age, and the node's clock or half of all clocks were wrong. Those 409s
are excused only for requests that were sent before every node was seen in format 5. A copy may still get 409, as its source may keep changing.

**Tests.** `every_wrong_answer_is_told_and_saved`. A minute of `soak --faults wrong-clock` had 35 such 403s, and passed.

**Still too wide.** Any 410 of a scan of changes is accepted, and S3's 412 is not checked against the key's value.
