# After a switch back to a rebuilt site, each key became a conflict at its next change

**Found by** a check of the mirror under faults, in release 0.5.0.

**How it showed.** 20 of 20 saves and deletes didn't arrive.

**Cause.** The second site's old plan named the lost cluster, so the mirror began anew, and didn't turn round. That site's own writes were then not known to be shared.

**Fix.** It also turns round if the opposite mirror ended later than the target's own.

**Test.** `the_sites_switch_back_after_the_first_was_rebuilt`.
