# A former member could not lend a value that had been moved

Two members stored a value. One of them was replaced while it was away, and the other's copy was damaged. A batch then moved the value, which reads nothing. The former member
returned with the last intact copy, under the old key. Its peers asked under the new one, so the value stayed unreadable.

That was known. Writing its test showed a worse case. If a split has parted the two keys, the old key's range lacks nothing, and says so. The former member then deleted the last copy.

| Fix | Why not, or why |
|---|---|
| The item keeps its first key | A purge must erase that name, and a value can be moved many times |
| A table of all blobs by name | One more row for each put. A table of only moved blobs is no use, as this node never saw the move |
| Refuse to move a value that is damaged | Damage is found only by reading, and the entry can't be taken back by then |
| **A node that follows no leader walks its keys for the name** | Chosen. It walks one range, and remembers the outcome for 30 s |

A voter that confirms a span now also names the blobs that it lacks in other ranges which have had moves. The former member keeps a span that has one of those. It is enough to ask the span's
own voters: both halves of a split begin on the same nodes, and a node that leaves the other half keeps its rows until that lacks nothing.

A member could lose a moved value in the same way. It had acknowledged the put, crashed before applying it, and then copied the range. Its blob was now a spare, which was offered only to the old key, and thrown away.
A spare is now offered by its name to the first 256 keys that lack a blob. In a range that has had moves, it also stays while more keys than that lack one, or the node has an incomplete replica.

Writing the test of that last rule showed two more ways to lose a spare after a move and a split.

| Way | Fix |
|---|---|
| The follower had copied the old key's range before it heard of the new key's. With no replica of that, all of its replicas were complete | The spare also stays while the node's routes have a gap, or name it for a range of which it has no replica |
| A former member looked for the lacking blobs among its keys, but not among its spares | It looks at both |

Each fix has a story in `batches/old_keys.rs` that fails without it.

A trial that shifted the stories' timing showed a last way. Placement added the returning node to the old key's range alone. That replica was complete and lacked nothing, so the spare went. An item
that had applied went with the copy itself. Now a spare in a range that has had moves goes only once the voters confirm that they don't lack it, as an orphan does. And a learner puts off its copy while its
leader lacks a blob that it has. It lends that from the old key even if it has copied the new key, with no blob. Both have stories too. The lesson: a replica alone can't tell that a blob is unwanted, once values move.
