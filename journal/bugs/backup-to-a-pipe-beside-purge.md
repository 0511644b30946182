# A backup to a pipe fails beside a purge

**Found by** the check of the promises before release 0.3.0. It is still open.

**How it shows.** A purge ends the backup's scan. A file is then begun again, but a pipe can't be, so the command fails and says why. What it wrote passes no check.

**Cause.** An archive stands for one point in time. Once a purge has erased values of that point, the rest of the archive can't be had, and its start has been sent.

**What was weighed.** None of these was built.

| Option | Why not |
|---|---|
| Purge waits for backups | Any reader, even with a read-only key, could then keep deleted values on the disks for good |
| Go on at a later point, if no key that was written has changed | It helps only where nothing is written |
| Go on at a later point, and append corrections | `tar -x`, earlier releases and a restore from a pipe would bring back keys that were deleted and purged. It needs a new archive format |
| Write the archive to a temporary file first | That is the backup to a file, and needs its room |

**Test.** The case `backup-to-a-pipe-beside-purge`, which is expected to fail.
