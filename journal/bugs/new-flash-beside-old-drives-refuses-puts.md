# A new flash beside its old drives gave the cluster's puts 507

**Found by** a review of the manual's warnings, which told the operator to erase those drives promptly.

**Cause.** A node that lacks a drive sets no limit on puts. But the node counted only drives that it had taken into use, while the status also counted the listed paths that it can't use.

**Fix.** The node counts those too.

**Test.** `a_node_lacks_the_drives_of_an_earlier_flash`.
