# Deleting an object's past versions destroyed the current one

**Found by** the round's opening checks of versions, and of backups.

**How it showed.** An object was put before a rule, under it and after it, or restored from before versioning. S3 then listed two versions as `null`. A tool that deleted
those which were not the latest destroyed the current object.

**Cause.** Every version that was written under no rule was shown as `null`, and that id selects the newest such.

**Fix.** Only the version that `null` selects is shown so. The others show their first version, by which the store could already find them. A listing goes on from that id too,
since `null` passes to an older version when a tool deletes the newer between two pages. Nothing stored changes, so what 0.5.0 wrote is mended as well.

**Test.** `values_from_before_and_after_a_rule_are_listed_with_ids_of_their_own`, seen to fail.

**Cost.** One more lookup when a kept, unnamed version is read, or begins a page.
