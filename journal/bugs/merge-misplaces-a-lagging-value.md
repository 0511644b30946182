# A merge dropped a lagging copy's value, or left it above newer versions

**Found by** seeds 46188, 51075 and 307171, traced in the round's opening check of the failing seeds, and then shown on real processes. 135 of 1,000 kept versions went unnamed,
and a deleted key was served above its own marker.

**Cause.** One copy is behind, and has a value as current. The others have lost the row that kept it. The merge made that row again only if exactly one put lay between,
and dropped the value otherwise. If they had lost the current row instead, the old value stayed current, and its true row in the history was removed as a duplicate.

**Fix.** One rule, in `node/replicas/merged_histories.rs`: such a value is kept unless some copy can tell what became of it. Its row gets the stamp after its own write, which is in the right
order however many writes followed. A value below a newer history moves into it, and the newest version becomes current, unless that is a marker.

**A fix that fell short.** The first patch made the row from the marker or the tombstone. It missed a copy that is several writes behind, and a marker in a copy that had yet to be read.

**What it can't know.** If every copy has lost the history's newest rows, a destroyed value looks like a deleted one. It is kept as a version, and its key is named.

**Tests.** The last four stories of `index_loss/absences.rs`, each seen to fail.
