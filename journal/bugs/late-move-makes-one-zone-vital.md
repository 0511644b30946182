# A move that can't end makes one zone vital (open)

**Found by** the round's record of requests under faults.

**How it shows.** Three zones have a replica each. One node is drained to another in its zone, and during the copies a drive is unmounted in a second zone.
Seven of 34 ranges keep four voters, two of them in the first zone. When that zone is lost 45 s later, they refuse reads and writes, though two of their three replicas are up and one is whole.
If the drive goes before the drain, all keys are served. `status` does say that the loss of one zone would stop those ranges. Release 0.7.0 does the same.

**The cause.** The learner gets a vote while the member that it replaces may not go. By reading, there are two ways, both in `replication/src/members.rs`: `end_late_move` promotes it,
or `next_step` suspends the outgoing voter and then gives it its vote back. Neither looks at zones. Placement removes no voter while another member lacks values (`can_spare` in `placement/src/plan/repair.rs`),
which lasts until the drive is back or rebuilt.

**Open.** The case of the same name shows it.
