# A forgotten drive that was taken back used its files' names again

**Found by** the simulator, before any release had drives.

**Cause.** The store forgets a drive that is empty and has left, and with it the count of its files. Taken into use again, it got the number in its label, and began to count at its highest file.
A write or removal that landed late could then have hit a new file.

**Fix.** Such a drive gets the next free number.

**Test.** `a_forgotten_drive_that_is_listed_again_gives_no_file_an_old_name`.
