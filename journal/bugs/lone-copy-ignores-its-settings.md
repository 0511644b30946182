# An old copy of a lone node served, though its settings named others

**Found by** a review of the known issues, which had called this beyond any system.

**How it showed.** A cluster of one grew to three, and n1 was set to `join` the other two. Its disk came back as a copy from before, behind a cut. It denied 50 of 50 keys.

**The cause.** A node that knows no peer waited 2 s for callers, and never looked at its settings. They are the one input that a copy of the disk doesn't take back.

**The fix.** If the settings name another address, it waits for a caller. It also goes on if every such address leads to an empty node or to itself. Without that, a single node
that is given its future peers' addresses, and reboots, would wait for joiners that wait for it. `status` asks for the setting once a cluster has grown, and `dev` writes it.

**What no system can fix.** With unchanged settings, a copy and a reboot have the same inputs.

**Tests.** `an_old_copy_of_a_sole_founder_serves_nothing_alone_if_its_settings_name_others` and `a_single_node_whose_settings_name_new_nodes_lets_them_join_after_a_reboot`.
