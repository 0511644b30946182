# Formats that can change

## The problem

Format 1 was `postcard`: positional, so no nested type could grow. The greeting demanded equal versions, an unknown
command panicked a follower, and an unknown trailing field was ignored, so a replica could diverge in silence.

## The encoding

`minicbor`, with numbered fields in arrays. Its derive works on the types that the code already has, so messages need no
second set of types and no conversions, as protobuf's generated ones would. State that lives in memory (replicas,
checkpoints, logs) has record types of its own. Map encoding would add a byte to every field, and was not measured.

| One core, release build, a million rounds | `postcard` | `minicbor` |
|---|---|---|
| An item with no attributes | 32 bytes | 39 bytes |
| Encoding it | 90 ns | 71 ns, with one allocation |
| Decoding it | 37 ns | 68 ns |
| Weighing an append of one entry | | 28 ns |
| Checking a put's command of 74 bytes | | 216 ns |

Reading the derive's source turned up two traps.

- An `Option` or `skip_if` field is read as absent if an enum anywhere inside it has an unknown variant. That would drop
  a write's condition, turn a put with a new form into a delete, or take compressed bytes for plain. `format::strict`
  prevents it, and `Golden` swaps an unknown number into every sample to find a field that lacks it.
- A flat variant with no fields doesn't skip later ones, so it can never gain any.

Commands are stricter than messages: one whose length differs from that of its own re-encoding has an unknown field, and
is refused. Stamping each entry with a format would do the same, but only while every author remembered to raise it.

## The active format

| Option | Why not |
|---|---|
| Raise it automatically, some time after the last node is upgraded | The operator loses the rollback without having chosen to |
| A record in the first range, which nodes read | A node could take a new entry before it had stored the record, crash, and be rolled back |
| The format on every message, like a term | The receiver must hold all messages while it syncs the news |
| **Two steps, carried by reports: required, then active** | Chosen. Both numbers only rise, so they need no consensus |

They are kept in the identity, not the index, since an old release must refuse a folder before it reads anything else:
it could take a later manifest for damage. The identity starts with the bare number. Small numbers are the same in CBOR
and `postcard`, so 0.1.0 also says which format it has met.

The first rolling upgrades in the simulator passed four seeds, and failed at the eleventh: one write of 3,960 ended in
doubt. A node with no replica of the range can forward a write to its former leader just as that one exits. A stopping
node now says that it is leaving, and waits five ticks. Then 150 seeds passed, by node and by zone.

## From format 1

| Option | Why not |
|---|---|
| Read both formats, and convert rows as they are merged | Format 1's tables and types would stay on every read's path for good |
| Convert in place, span by span | Needs less room, but leaves a folder that neither release opens if the disk fills |
| **Build a second index, and commit with the identity** | Chosen. Until that one write, 0.1.0 can go on |

| Keys, with 100-byte values; disk capped at 105 MB/s | Old index | New, at most | Time | Peak memory |
|---|---|---|---|---|
| 1 million | 117 MiB | 141 MiB | 3.4 s | 143 MiB |
| 4 million | 466 MiB | 530 MiB | 14.6 s | 155 MiB |

The cost is room. A 1 GB disk that the node had filled by itself was converted, with the ballast's help. A large one
may not be: format 1 leaves only a quarter of its index's size free, and at most 1 GiB more.

A node converts nothing while a peer answers in format 1, since an operator who restarts nodes one by one, as the old
manual said to, would otherwise strand the first. A node of 0.1.0 hangs up on a later greeting, as a proxy does for a dead
node, so the question is asked with eleven fixed bytes that it does answer.

Values are never rewritten, so the nodes' own records in the first range may stay in `postcard`, and are read as either.

A wrong guess: that only nodes had to understand each other. The new commands could not read an old node's status, as
soon as it had gained a field. Its JSON now has defaults.
