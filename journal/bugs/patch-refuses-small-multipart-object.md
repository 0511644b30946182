# PATCH refused a small value that had come in parts

**Found by** the round's opening checks of S3, of the clients, and of the record of requests.

**How it showed.** An append to a file of 9 MiB that boto3 had uploaded got 413, which named a limit of 16 MiB.

**Cause.** Such a value is in pieces, which its leader can't read, and the leader calls every value in pieces too large.

**Fix.** On that refusal the front end reads the value, edits it, and puts it whole on the condition of its version. It uses idempotency
keys that it derives from the client's, whose own receipt has the refusal.

**Rejected.** Storing small uploads whole at their completion. That writes them twice, and leaves out those that exist already.

**Cost.** The first edit of such a value reads and writes all of it. A patch that is really too large goes to the leader twice.

**Tests.** `a_small_value_that_came_in_parts_is_edited_like_any_other`.
