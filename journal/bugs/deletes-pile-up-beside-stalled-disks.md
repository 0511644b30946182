# A leader goes on proposing deletes while both followers' disks have stalled

**Found by** a later check of the core, by reading. The simulator then showed it.

**How it showed.** Each delete got 504 after 8 s, and stayed in a log that nothing bounded. Puts wait, and are refused.

**Cause.** Deletes go past stuck puts, so that they can free a full disk. A leader asked only that a majority be up, and a stalled node is.

**Open.** No fix has been tried. In `Round::judge`, a write that stores no bytes should wait while no majority is able.

**Test.** The story `a_leader_whose_followers_disks_have_stalled_proposes_no_delete` is expected to fail.
