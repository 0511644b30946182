# A purge said OK, and missed what had passed from one key to another

**Found by** the round's opening checks of the store and of the known issues.

**How it showed.** After an OK, the files still had:

| What | Why |
|---|---|
| 743 of 1,000 deleted values | Their live neighbours were being renamed. An extent that its key no longer had was taken for dead, and so never moved out of their block |
| Documents that were moved into the prefix, and deleted there | A scan of their old folder kept them, and only scans of the prefix were ended |
| The name, the parts and an open upload of the key `ada` | `--prefix ada/` covers that key, but looked for uploads only under `ada/` |
| Passages that were overwritten in the prefix | The value had been moved out, with the old draft as its base |

**Cause.** The purge found dead bytes by the names of keys, and moves, copies and versions pass bytes between those.

**Fix.**

- An extent is done only once a new listing of its segment lacks it.
- A pin is in the way if it holds a dead extent that several keys have had. The deletes of a batch count so too, since a move between ranges ends with one.
- One function says which other key a prefix covers, and uploads go by it.
- In format 6, a move or a copy marks an item that has a base or a tail, and later saves on that base keep the mark. The purge of a prefix walks all keys for those.

**What was rejected.** Never letting a base leave its key. Renaming a folder of edited documents would then write them all again, and past 64 MiB be refused.

**Cost.** One more listing of each segment. The purge of a prefix walks all keys, and keeps bases from moving anywhere for seven hours. A mirror doesn't carry the mark, so its target
rewrites all mirrored deltas. Moves from before format 6 have no mark, and need one full purge. A purge that outlasts the time for which it keeps bases in place now fails.

**Tests.** The first three stories in `purge/shared.rs`, and `the_purge_of_a_folder_ends_the_uploads_of_the_key_with_its_name` in the cluster tests.
