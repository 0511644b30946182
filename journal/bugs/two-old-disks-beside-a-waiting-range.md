# A range in doubt kept peers from hearing of a disk

**Found by** the second check of this round's fixes, in its part on the core. 0.5.0 has it too.

**How it showed.** n4 dies, and n1 and n2 reboot, so their ranges with n4 wait. Their other ranges take writes. Both then start on copies from that reboot. 20 of 20 puts were gone, though n3 had been talking to them all along.

**Cause.** A node told of its new epoch only once none of its replicas was in doubt.

**Fix.** From format 6 on, one replica out of doubt is enough, 2 s after the start. By then the peers that are up have judged the disk, so a copy that they prove old doesn't make its original look old.

That alone would lose other proofs. After another restart a copy would ask about its own epoch, which passes for later than the real disk's. So a disk keeps its earlier epochs until all replicas have reached their floors.
A judgement names the last that the peer has heard, and the disk is old unless it has that among them.

**Tests.** `copies_are_proved_old_though_another_range_on_their_disks_has_been_in_doubt_ever_since`, seen to fail. The random runs with two old disks restart the copies before the judge is back.

The script that showed it reboots the two together. They now [wait for n4](proof-at-a-stranger-comes-too-late.md), and take no write. A copy that reboots them in turn lost 20 of 20 puts before these fixes, and now loses none.

**Cost.** A row of about 30 bytes.

**A changed test.** `a_short_index_takes_no_delete_that_would_keep_a_version_but_takes_erasures` failed after these changes. It took one refusal for a lasting shortage, but the next two deletes of the same kind found room.
It now fills the index until two in a row are refused, and asserts what it did before.
