# `null` passed to an older version, which a put then destroyed

**Found by** the author of the fix for [several null versions](several-null-versions.md), by reading. The simulator's new client of
S3's versioning then showed it in 6 of 132 runs with front ends.

**How it showed.** An object had two versions from under no rule. Once the newer was destroyed, the older lost its id and became
`null`. A put under suspension replaced it.

**Cause.** `null` selects the newest unnamed version. The first fix only changed how the others are shown.

**Fix.** From format 6 on, the entry that erases an unnamed version names all older unnamed ones. Its leader finds them, so applying
walks nothing. Naming each version as a rule keeps it would have left what 0.5.0 and restores have stored.

**Cost.** Such an erasure walks the rest of its key's history, off the loop. With over 256 older unnamed versions it gets
`too_many_versions`, until some of those are destroyed.

**Test.** `values_from_before_and_after_a_rule_are_listed_with_ids_of_their_own`, seen to fail, and the random seeds.
