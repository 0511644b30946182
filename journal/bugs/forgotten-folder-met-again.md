# Nodes waited for a forgotten folder that came on beside them

**Found by** a later check of the fixes to folders, lineages and parking. Release 0.3.0 did not have it.

**How it showed.** After a power cut, a forgotten node's machine came on with the others. It was written off, but they had stored it as a peer again, and waited for it. Every key got 503.

**The cause.** Only the host looked for forgotten folders, and only among callers. It had no list while a lone node waited for callers at its start, and it introduced whichever node
answered at a founder's address. Dropping the peer again needs the system range, which waited for that peer.

**The fix.** The node itself meets no forgotten folder, however it hears of it. The host gets the list before a lone node's wait, so such a caller spares it no step of its lineage.

**A wrong guess.** A test with two hosts in one process passed without the fix, so a story took its place.

**The cost.** None.

**Test.** The story `a_forgotten_folder_that_calls_while_the_others_start_does_not_make_them_wait`.
