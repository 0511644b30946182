# A leader went on proposing deletes while both followers' disks had stalled

**Found by** a later check of the core, by reading. The simulator then showed it.

**How it showed.** Each delete got 504 after 8 s, and stayed in a log that nothing bounded. Puts wait, and are refused.

**Cause.** Deletes go past stuck puts, so that they can free a full disk. A leader asked only that a majority be up, and a stalled node is.

**Fix.** A write that stores no bytes waits, and can be refused, while no majority has a working disk.

**Cost.** Such a delete gets 429 after 3 s, where it might have succeeded within 8 s.

**Test.** The story `a_leader_whose_followers_disks_have_stalled_proposes_no_delete`.
