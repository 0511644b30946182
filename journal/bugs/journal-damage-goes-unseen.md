# A zeroed or cut journal went unseen

**Found by** the round's opening check of the leads.

**How it showed.** A node died after 20 acknowledged puts, and its journal was zeroed, or cut short. `inspect` said INTACT of zeros. After a
reboot the keys gave 404, with the status HEALTHY.

**Cause.** Zeros look like a journal with nothing in it. A short one was forgiven if the last checkpoint was the start's own, since a crash
may come before the file is made. And `inspect` never read the witness.

**Fix.** The journal's last block is a constant seal outside the ring, and a checkpoint says once that it has been written. With no witness, a
seal that is gone means lost batches. A start writes it only after the checkpoint that records the loss. A running node reads it every 10 s,
and writes it again after a checkpoint, so that old damage doesn't count against a later reboot. `inspect` checks the seal and the witness.

**Rejected.** A first header as the mark: the ring writes over it, and so does a purge. Having `inspect` open the witness as a node does:
run by root, it would leave a file that the node can't use.

**What stays.** After a reboot, damage to only the last headers can't be told from a torn write, since nothing durable follows them. Nor is an
annex that was cut short seen. Either is damage to one replica, which its peers make good. [A later fix](journal-end-lost-unseen.md) sees most of both.

**Cost.** A block of the ring, a small read every 10 s, and one more checkpoint at the first start. Release 0.3.0 ignores the seal, so there
is no new format.

**Tests.** Those in the store's `seal.rs`. A test of annexes that expects the rest of the journal to be zeros now leaves out its last block.
