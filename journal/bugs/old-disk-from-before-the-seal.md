# An old disk from before `finish-upgrade` can be turned away for good

**Open.** It loses nothing, and erasing that disk ends it.

**Found by** a later check of the fixes to folders, lineages and parking. Release 0.3.0 did not have it.

**How it shows.** A single node gets this release, and grows before `finish-upgrade`. A member's disk is copied while it runs 0.3.0, and is put back after `finish-upgrade`. It is neither let in nor written off.
The same happens if the copy has a lineage, and all nodes then went back and forward.

**The cause.** Release 0.3.0 drops the [lineage](lone-copy-in-doubt.md). So the disk looks just like a member of a real cluster that grew under 0.3.0, calling an old lone copy that has since grown and been sealed.

| Fix that we considered | Verdict |
|---|---|
| Let in any folder that knows peers and has no step of its own | The real cluster's nodes are such folders. They would link with the copy's side, and could be written off |
| Let in a folder whose id the members have on record | Both sides have the id of the folder that was copied. It can work if each step names its folder and each greeting lists the members' folders. That is not written |

The error in the log now says to erase such a disk, as the manual does.

**Tests.** The case `old-disk-turned-away-for-good` is expected to fail. The seeded histories had only required that a former folder does no harm. They now require that it links, unless it has no
lineage or an earlier release has run, and that a lone node's copy links if it is called in time.
