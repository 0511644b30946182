# A purge failed on a drive whose file system was full

**Found by** seed 7701179 at 20ea50a1, which failed with `not purged`.

**How it showed.** Each attempt ended with "the drive could not be erased". The purge claimed nothing that was untrue.

**Cause.** A file is lengthened by a block before anything in it is zeroed, and that block was allocated. In the seed, the blocks of earlier changes had filled the drive.

**Fix.** The file is lengthened with a hole. We had avoided `ftruncate`, since one that lands late could cut a file. But the drive's lock keeps every later mount out while a call hangs.
Zeroing may need blocks too, so without room it punches.

**Test.** `the_jobs_of_a_purge_need_no_free_space`, on a full ext4. It needs root.
