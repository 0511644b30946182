# After a power cut, the members wait for a joiner that they could never call (open)

**Found by** a later check of the fixes to names and folders. Release 0.3.0 does not have it.

**How it shows.** A new node has a wrong `peer.advertise`, or a firewall. The status is healthy, and doesn't list it. After all members reboot, every key gets 503
until an empty node that they can call takes its name. A forgotten node of 0.3.0 that still calls does the same.

**The cause.** Since [a joiner is no longer taken for forgotten](joiner-taken-for-forgotten.md), a peer whose pings arrive is kept, and a start waits for every peer.

**What was tried.** Taking that half of the fix back. The joiner of the earlier bug then still got in, but this bug stayed, probably since the joiner is met and stored again
each time it calls. So that was dropped. The other way is to keep the peer, and not to wait for one that has no record and has never answered.

**Test.** The case `uncallable-joiner-is-waited-for` is expected to fail.
