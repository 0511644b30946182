# A purge stored each version whole, once their base had been destroyed

**Found by** the round's opening check of the store. The first fix only had such a purge fail for lack of room.

**How it showed.** After the oldest version of a much-edited key had expired, a purge turned 1 MB into 244, and later failed instead.

**Cause.** A rewrite could only be whole. A delta's base had to be its own key's last one.

**Fix.** In format 6 a rewrite may name a *lender*: another version of the key, whose base it shares. The newest version becomes whole, and older ones deltas on it,
by the same rule of drift as saves. As the base is now the newest, expiry takes it last, and later purges have nothing to rewrite. The item is an ordinary delta whose `origin` names its blob,
so reads, repair and catch-up need no change. A step now ends after 2 s, so that a long history can't outlast its caller.

**Also found.** The first fix asked for a tenth of `storage.capacity` to be free. By default that has no limit, so any purge that needed room failed. Every test and case sets a capacity. It now goes by the disk.

**What was rejected.** Making the oldest survivor the base: under `--for`, each purge would rewrite the whole history again. A new form: every reader of items would have had to learn it.

**A wrong guess.** That an item's fingerprint is its value's. With a tail it is not, and the first version made such values unreadable. Seven stories failed.

**Cost.** None for puts. In format 5, or while a member is down, versions still become whole, or the purge fails first.

**Tests.** `a_purge_stores_only_one_version_whole_though_the_base_of_all_has_been_destroyed` and the story after it. `a_purge_goes_by_the_room_that_the_disk_has_and_not_by_its_limit`.
