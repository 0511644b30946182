# A key read and rewrote another prefix's notes

**Found by** the round's opening check of access keys, input and the clients.

**How it showed.** A key for `eve/` changed the notes of a mirror and of a standby, which then refused its next backup.

**Cause.** Notes were named by their prefix's CRC, which is linear.

**Fix.** From format 6 they are named by SHA-256. Nothing is moved. A mirror keeps its old name if the plan there has its very prefix. A restore's old note is read only by a key that has no prefix, or just that one, since its holder chose neither.

**Cost.** One more get for each request about notes. A standby whose key has a shorter prefix than it restores into needs its whole chain once more.

**Tests.** `a_prefix_with_the_checksum_of_another_has_notes_of_its_own`.
