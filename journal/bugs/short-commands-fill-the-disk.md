# `rm -r`, renames or undeletes on a full disk stopped writes for good

**Found by** the round's opening check of the store.

**How it showed.** On a full disk of 256 MiB, each of these left no room for a checkpoint. Puts then failed, also after deletes of 149 MB and a restart.

- A prefix delete of 8,000 keys with 6 KB of attributes, under a rule that keeps versions.
- 48 renames of folders at once.
- Destroying 12,000 delete markers.
- A returning node's catch-up of renames from the log.

**Cause.** Rows were charged by the command, and not by what applying it writes. A step counted 512 bytes for each key, a move and an erasure counted nothing, and a follower went by the command's length.

**Fix.** [One cost for every command, and one ledger](../room-for-rows.md). A prefix delete also ends each step by the bytes of its rows. For a folder that is wedged already, `status` says how much room it needs.

**Cost.** Each write updates the ledger twice, on every replica. With under about 1.5 GiB free, a write that keeps or moves a row looks that up before it is appended. Each replica walks a step of a prefix delete
twice. Near a full disk, large batches get 507 or wait, and erasures of versions are paced. A node's vitals have one more optional number.

**Tests.** The four stories that end in `leave(s)_room_for_checkpoints`, in `cleanup/long_rows.rs`.
