# Commands took an unknown format for an old one

**How it showed.** Just after placement had moved, `backup` and `node vouch` said that the cluster was in a format before 4. It was in no release.

**The cause.** They went by the highest format in the status. A new placement has had no report yet, so that was zero.

**The fix.** They refuse only if a node that is up names an older format, or none, as 0.1.0 does.

**Test.** `a_reboot_beside_a_dead_node_serves_once_the_operator_has_vouched_as_the_status_advises` met it, but only by timing.
