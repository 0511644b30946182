# A prefix delete beside a stalled leader got 504, though it had applied at once

**Found by** the round's opening check of the core.

**How it showed.** The range had a new leader after 0.2 s, and the keys were gone. The delete got 504 after 8 s.

**Cause.** A call was given up only if its node was both deposed and silent, and a stalled node answers pings. Only puts and batches asked the other members.

**Fix.** `Router::ask_leader` ends a call once its leader is deposed, [whatever its health](../waits.md). The step is sent again, and its receipt answers. That took 0.25 s.

**Cost.** A call that outlasts a sound leader's hand-over by 0.1 s is served twice.

**Test.** `a_prefix_delete_follows_a_stalled_leader_s_hand_over_at_once`, seen to fail.
