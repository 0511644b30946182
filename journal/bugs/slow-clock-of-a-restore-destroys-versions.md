# A slow clock on the machine that runs `restore` destroys the restored versions

**Found by** the round's second check of the operator's tools.

**How it showed.** A backup with four kept versions under `--for 1h` was restored into an empty cluster, from a machine whose clock was two hours slow. All nodes' clocks were right.
The command reported four kept versions, and exited 0. Seconds later none was left. A lesser error shortens their lives by as much.

**Cause.** `Maker::make` (`backup/src/restore/rows.rs`) gives each version the command's own `SystemTime` as the time at which it was replaced. The cluster takes that unchecked.

**Fix.** The command asks the cluster for the time, and counts on from there with its steady clock. So does `import`, for its bucket's date and the time from which dates are in doubt.
A standby did use the clock of the backup's machine for the versions of release 0.6.0's backups, which have no such time. Those count from the restore now.

**Test.** `a_restored_version_s_time_is_the_cluster_s_though_the_command_s_clock_is_slow`, seen to fail.
