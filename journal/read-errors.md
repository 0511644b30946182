# Which errors are damage

## The problem

A node answers damage by throwing something away and fetching it from its peers. Two parts of the code drew the line in
different places, and both were wrong. The second showed in a read of the code while the first was being mended.

- **The index** took only a wrong checksum or a missing file for damage. One bad sector stopped the node at every start.
- **The journal** took every failed read for damage, and read itself in one piece. So a start that lacked file handles,
  memory or `fs.aio-max-nr` at that moment dropped every entry since the last checkpoint, as did one bad sector in a part
  that was not in use. The node then asked its peers, but a lone node has none, and such causes can hit all nodes at once.

## Options

| Option | Verdict |
|---|---|
| Any failed read is damage | A mistake in rights or limits, made on every node, empties them all |
| Only checksums count | Safe, but a bad sector needs an operator |
| `EIO` and its kin count at once | A storage network that drops out for a moment gives the same error, to several nodes |
| **They count, and the index must fail twice** | Chosen. It is read through again, between two direct reads of the identity that must work |

The same read of the identity keeps a node whose mount has gone from starting afresh on the disk beneath.

A value that can't be read is marked for repair whatever the error, since that keeps its blocks and loses nothing.

## What is not covered

The tests make `EIO` with a link to `/proc/self/mem`, and with a stand-in disk; none uses a failing drive. A sector that
refuses writes too, or an inode that the file system can't read, still stops the node.
