# The time by which things expire

**The problem.** Expiry went by most nodes' clocks, and those share one source. A leap of 50 minutes deleted 20 of 20 keys 29 minutes
early. A leap of a year paused expiry for an hour, but each restart forgot the pause.

| Option | Verdict |
|---|---|
| Pause after smaller leaps too | A wrong clock can outlast any pause, and keys that are truly due stay meanwhile |
| Go by the cluster's time | It follows the fastest clock that any node has started with |
| Take the latest trusted time of any peer | A node that joins during a leap has only its clock, and would pass the leap on |
| Take the earliest | A node that was down for a month would set all back by a month |
| Let the time run on while the clocks are slow | A key that is put then has an early deadline, and would go once they are set right |
| **A time that runs by monotonic clocks, never ahead of most clocks. The one kept for longest wins** | Chosen |

All were weighed by reading, and only the last was built (`node/env/calendar.rs`). A key's deadline counts from a time that is not
before this one, so a key lives for its whole duration however the clocks leap. A leap stops nothing: keys from before it go on time,
and later ones go late by the leap. An admin's acceptance counts as kept for far longer, so it spreads as any other time does, and
needs no record in the system range.

**What it believes.** It makes up a lag of up to 1 s, at an eighth of the time that passes, since monotonic clocks drift. While all
nodes are down, it goes by their machines' uptime. At first it made up 30 s, and believed a gap of up to an hour so that short outages
would need no admin. Both [expired keys early](bugs/short-leaps-expire-keys.md).

**Cost.** About 20 bytes in a pong, and a checkpoint every ten minutes on an idle node that has anything to expire. After a reboot of all
machines, or a step of most clocks, things expire late until `oncekv rule accept-clocks`.
