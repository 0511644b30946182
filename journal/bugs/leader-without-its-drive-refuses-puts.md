# A leader whose drive was away refused puts that the others had room for

**Found by** a test on real processes, before drives were released. A node's only drive was unmounted. Once its flash was full, 30% of all puts got 507.

**Cause.** A follower with no room takes entries without their values, but a leader must store each. The node went on leading.

**Fix.** A node that has values on a drive which is not up hands over to a member that is whole (`node/replicas/steer.rs`).

**What is left.** Once a drive is lost, its values are repaired onto the node's other drives. If they don't fit, the node is full, and its ranges refuse puts like any full node's.

**Test.** `puts_go_on_while_a_former_leaders_drive_is_away_and_its_flash_is_full`.
