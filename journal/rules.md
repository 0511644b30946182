# Rules for versions and expiry

## The problem

A rule must hold for every write that begins after its answer. It lives in the system range, and writes must go on while that is down. Keys must expire
within a minute, among 100 million on a node, at no cost to a cluster that expires nothing. And a wrong clock must delete nothing.

## How a leader knows the rules

| Option | Outcome |
|---|---|
| A lease, as for access keys | Not built. Every write would need one, so after a full restart with the system range down, a cluster with no rules would take no writes |
| With no lease, keep the old value to be safe | Not built. A purge spares kept versions, so it would leave values that nobody had asked to keep |
| Each range stores its own rules | Not built. Merges, catch-up and `recover` would each need a case |
| **Each range notes the serial of the last change under its prefix** | Kept. It is one number beside the stamps, which splits and merges already pass on |

A leader proposes only if its copy has that serial. `recover` may take the system range back, after which no copy has. So a node that lacks a serial reads the table itself, and goes on with what it finds.

At first a lease covered that case, and so each change waited for all leases to end. Three of 3,500 seeds then could never change a rule again, since one node was dead and another had rebooted.

Our first form had a new leader wait until it had applied an entry of its own term, since an earlier one might be a note. That failed two stories in which a full follower delays
that entry. The leader now looks through its unapplied entries for a note.

S3's answers depend on a bucket's versioning, so they need a leased copy. A flag in the bucket's record spares the other buckets that.

## What is due

Nothing but a put's own expiry is stored with a value. If a rule's deadline were, removing a mistaken rule would not stop it. So the leader works deadlines out from dates and
the current rule, and a rule's `expire` spares values from before it.

| Finding them | Outcome |
|---|---|
| A table of deadlines in the index | Not built. It adds a row to each put under a rule, which is what makes receipts cost a quarter of the rate. Salvage and `purge` would need cases, and a changed rule a rewrite |
| Walking each range twice a minute | Not built. By our figures for a walk, that takes most of a core on a full node |
| **The leader keeps a range's soonest in memory** | Kept. It has 128 KB for about 1,400 keys, and adds to them from the range's changes. It walks again when they run out, or when it begins to lead |

Kept versions have no bound of a minute, so a walk eight times in their life finds them.

## Clocks

The first form added a put's period to the clock of the node that took it. A node that had just started, a day slow, then had 24 of 411 values deleted within seconds
([the bug](bugs/expiry-from-a-slow-clock.md)). Now a deadline counts from the later of the two middle clocks that the leader knows, and has come once the earlier has passed it by 3 s.

## Roles

A new role between `read-write` and `admin` destroys versions. The other way, a weaker role below `read-write`, would have left every existing key able to erase the history that guards against it.

## Against Ceph's suite

We ran 53 of [s3-tests](https://github.com/ceph/s3-tests) at `5b39871`: those about versions, delete markers and setting lifecycles, but for the ones that need logging, locks, transitions or days to pass. 45 passed.
Three need ACLs. Four delete on the condition of a size or a time, which the suite marks as failing on Amazon too. One wanted the ETag of `GetObjectAttributes` without quotes, as it now is.

An earlier run showed that one `DeleteObjects` could destroy only one version of each key, since all had the same receipt.
