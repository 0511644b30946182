# A standby of release 0.5.0 lost imported values in silence

**Who found it.** The round's third check of the operator's tools.

**How it showed.** A source in format 6 had 20 objects that were put with an old `Oncekv-Modified`, under a lifecycle. Its standby expired them at once, and every restore exited 0, also after its upgrade.

**Cause.** The source counts their lives from the put, and release 0.5.0 from the date. A restore compared only the rules, which were equal.

**Fix.** Beside such a node, a restore fails for each value that it would expire early. That backup is then not noted, and must be restored again. A later rule that would take such a value is left out.

**Rejected.** Noting that the standby may lack values. The old node drops that field.

**Not covered.** The command of release 0.5.0 knows nothing of this, so the changelog says to upgrade a standby first.

**Test.** `a_restore_fails_if_a_node_of_release_0_5_0_would_expire_an_imported_value_early`.

**Cost.** Such a standby takes no later changes until it is upgraded, or gets `--partial`.
