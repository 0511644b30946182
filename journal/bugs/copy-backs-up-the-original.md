# A backup of a copied folder saved the original's keys

**Found by** the round's opening check of backups.

**How it showed.** A copy of a node's folder was started without `oncekv rescue`, and with the original's `http.advertise`. `backup` through the copy exited 0, with the original's keys.

**Cause.** The copy's routes led to the original. Both have the cluster's id, which was all that the client checked. Its writes would have gone there too.

**Fix.** Routes name the process that gives them, and the address that it advertises. The first time that this is no endpoint, the client asks who answers there. It follows no route until that is the same process. Routes are only hints, so it goes on through its endpoints.

**Test.** `a_backup_of_a_plain_copy_has_its_own_keys_though_it_advertises_the_real_node`, seen to fail.

**Cost.** One request for each client whose endpoint is another name for a node, or a balancer. A client that can't reach its endpoint's advertised address uses no other node's either.
