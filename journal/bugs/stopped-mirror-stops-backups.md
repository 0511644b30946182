# A mirror that was stopped cleanly stopped its target's backups

**Found by** the round's opening check of copies.

**How it showed.** A mirror got SIGTERM, and exited with 0. Until it ran again, each backup of all keys at the target failed. Under load that took 2 to 13 stops.

**Cause.** It ended between a seal and its install, and a backup waits for that.

**Fix.** Before it leaves, a process changes the plan if a seal of its own may be on its way, and then installs the last seal. That needs only the target. The same holds at the end of `--once` and `--switch`.

**Cost.** A stop may take up to 60 s, or until a second signal. A mirror that is killed still leaves the install to the next one.

**Test.** `a_mirror_that_is_stopped_just_after_a_seal_installs_it_first`.
