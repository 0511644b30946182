# Cleanup deleted the pieces of a value whose record `recover` had lost

**Found by** reading, while [a record that was set back](cleanup-took-a-recovered-value.md) was mended.

**How it showed.** Only in a test. A range ends between a bundle's record and its first piece, and loses the record. The value reads back whole,
until a collector or a purge deletes its pieces.

**Cause.** Pieces with no record counted as those of a deleted value. Nothing else led from them to their key.

**Fix.** From format 4 on, each piece names its key in an attribute. Whoever finds pieces with no record looks at that key, and writes the record
again if the bundle is its value (`large/strays.rs`). On a full disk the pieces simply stay. `recover` and `verify` no longer call such a value broken.
A purge leaves no name, as it deletes all other such pieces before it rewrites the index.

**Rejected.** Having `recover` write the record: its walk may take hours, and a collector comes within seconds. A walk over all keys before such
pieces go: every aborted upload leaves some. Walking only after a recovery: a node's routes may not show one yet. Naming keys before format 4: a
collector of 0.3.0 would delete what `verify` has just passed.

**Cost.** The key's name in the index for each MiB. A listing and a lookup more for each upload that is given up.

**Pieces from before format 4** name no key, so at first they were still deleted, and `recover` and `verify` named their value as broken. Now a
collector or a purge that finds some walks all keys once, for all such bundles together, and deletes only those that no manifest names. The objection to that walk
has lapsed: no upload leaves such pieces any more. A collector also sees them for a moment while another node deletes an old value, so it gives a walk up once
its pieces have gone.

**Tests.** `a_value_whose_record_is_lost_keeps_its_pieces` and `pieces_that_name_no_key_and_have_no_record_stay_only_while_a_manifest_names_them`.
