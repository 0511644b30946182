# A mirror replaced its target's own null version

**Who found it.** The model of two sites.

**How it showed.** A bucket was suspended at the target, and a key had a kept null version that a client had put there. A mirrored write or delete erased it, and the mirror exited with 0.

**Cause.** Under suspension, a mirrored change took the null id as a client's does. Its ticket guards only the key's current value.

**Fix.** The leader looks for the null version first. If that is a kept value which no mirror has stored, the change brings an id of its own, and so erases nothing else. S3 then shows the older one under its first version.

**Test.** `a_mirrored_write_under_suspension_spares_the_target_s_own_null_version`, and the same for a delete.

**Cost.** One more search of the history, for a mirrored change in a suspended bucket whose key has no current null version.

**What the fix broke.** After a switch, [a replaced null version stayed](replaced-null-version-stays-after-a-switch.md) at the site where it was written.
