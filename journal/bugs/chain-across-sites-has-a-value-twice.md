# A chain that had a value from both sites left out the versions beneath it

**Who found it.** The model of two sites.

**How it showed.** A restore into an empty cluster failed, as "their keys have values that must stay".

**Cause.** After a backup that lists only changes, one at the second site saves every value again. The restore put the first copy, and then took that for a value that it must not displace.

**Fix.** A value that an earlier archive may have too is deferred until after its versions. That is any in an archive that lacks deletes, and any that is older than the backup before last, as at a site that lags.

**Test.** `a_chain_that_has_a_value_from_both_sites_restores_the_versions_beneath_it`. The case of a lagging site was only reasoned out.

**Rejected.** A replay could displace any value that equals the backup's. That would bring back versions that a live cluster has destroyed.

**Cost.** Such an archive is read a second time.
