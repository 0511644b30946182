# A slow clock on the machine that runs `restore` destroys the restored versions

**Found by** the round's second check of the operator's tools.

**How it showed.** A backup with four kept versions under `--for 1h` was restored into an empty cluster, from a machine whose clock was two hours slow. All nodes' clocks were right.
The command reported four kept versions, and exited 0. Seconds later none was left. A lesser error shortens their lives by as much.

**Cause.** `Maker::make` (`backup/src/restore/rows.rs`) gives each version the command's own `SystemTime` as the time at which it was replaced. The cluster takes that unchecked.

**Open.** `cases/slow-clock-of-a-restore-destroys-versions.py` shows it.
