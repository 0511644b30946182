# A purge fails on a drive whose file system is full (open)

**Found by** seed 7701179 at 20ea50a1, which fails with `not purged`.

**How it shows.** Each attempt ends with "the drive could not be erased", for as long as the file system has no room. So the purge claims nothing that is untrue.

**Cause.** Not traced. We guess that it needs a free block, since each change of a file on a drive lengthens that.

**Test.** It has no story yet. The seed changes with any change of schedules.
