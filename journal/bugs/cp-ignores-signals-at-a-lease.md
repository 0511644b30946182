# `cp -r` ignored signals while it waited for a lease

**Found by** a later check of the commands. No release had this.

**How it showed.** The holder of a lease on a target didn't answer. `cp -r` outlived SIGINT, SIGTERM and SIGHUP for 45 s, and then replaced the file.

**Cause.** [The wait](download-fails-on-a-leased-file.md) blocked the thread that looks for signals.

**Fix.** If the old file doesn't open at once, another thread opens it. Nothing has been created by then, so an interrupt leaves nothing behind.

**Rejected.** Trying again without blocking: the holder could take a new lease between any two tries.

**Left as it is.** Once a file is whole, putting it in place is not interrupted. That waits for a lease only if the file has to be refilled, or another has taken its name.

**Test.** `a_cp_that_waits_for_a_lease_can_be_interrupted`.
