# One staged row could stop the restores of other prefixes for good

**Who found it.** A check of copies, before their release.

**How it showed.** An owner's key staged a removal with the greatest order that was allowed. Backups of another prefix in that range could then not be restored.

**Cause.** The range counted on from that order, and so past the limit that it checks.

**Fix.** The limit rises with the cluster's time, by 65,536 a millisecond. A range counts one for each entry. A site whose clock is behind refuses such rows until it has caught up.

**Test.** `what_follows_the_greatest_order_can_be_staged_a_moment_later`.
