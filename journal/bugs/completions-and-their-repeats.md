# A completion with other parts got 200, and a true repeat got 404

**Found by** the round's opening checks of S3 and of the record of requests.

**How it showed.** An upload was completed with two parts, and then with three: 200, and the third part was deleted. A retry of an applied
completion got 404 once someone had replaced the object.

**Cause.** Any refusal became 200 if the current object named the upload, and no refusal did otherwise.

**Fix.** A completion's idempotency key is a digest of the upload's id, the parts and the claims, whichever client sends it. A refusal
becomes 200 if that key has a receipt, or if the current object has the ETag, size and checksum that were asked for. A small part that was
sent again is compared by its MD5, no longer by its CRC.

**Rejected.** The SDK's id as the key. It would leave out the SDKs whose ids don't count, and a reused `Idempotency-Key` would stand for
other parts.

**Cost.** A receipt for each completion. After the object was replaced, a repeat's answer has only those checksums that the client gave.

**Tests.** `only_the_completion_that_was_applied_gets_200_again` and `a_completion_is_known_by_its_object_once_its_receipt_is_gone`.
