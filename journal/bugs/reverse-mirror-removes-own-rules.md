# A reverse mirror removed the first site's own rules

**Found by** the round's opening check of backups, standbys and the mirror, in release 0.5.0.

**How it showed.** The first mirror had no right to copy them. After the switch, the rules and a bucket's versioning were gone.

**Cause.** The mirror notes that it intends to copy a record. That note outlived the refusal, and the reverse mirror took it over as proof of a copy.

**Fix.** It takes over no intent. Those of 0.5.0 have another name, and are dropped.

**Test.** `a_reverse_mirror_leaves_the_rules_that_the_first_one_had_no_right_to_copy`.
